"""The console says what is known, and keeps the operator's place while it refreshes."""

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.waiting import wait_until
from monitoring.browser import TAKEOVER_BUTTON, create_token
from monitoring.test_console_volumes import open_page


def edit_responses(browser, path_prefix, statements):
    """Run the JavaScript statements on the `body` of each response, with the request's `path`."""
    browser.execute_script(f"""
        const fetchFromManager = fetch;
        window.fetch = async (path, options) => {{
          const response = await fetchFromManager(path, options);
          if (!path.startsWith("{path_prefix}")) return response;
          const body = await response.json();
          {statements}
          return Response.json(body);
        }};""")


def test_pair_without_controllers_has_advice_and_an_unknown_mirror(cluster, browser):
    browser.sign_in(create_token(cluster, "read-only"))
    browser.activate_with_keyboard(".pair-card")
    browser.wait_for_text("td[data-label=Mirror]", "in sync")
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    browser.wait_for_text(".notices", "both controllers are down. Start both controllers")
    browser.wait_for_text("td[data-label=Mirror]", "unknown\nunknown")


def test_vetoed_takeover_is_a_refusal(cluster, browser):
    cluster.run_dev("cut-link", "pair0")
    cluster.wait_for_pools(mirror_state="stale")
    browser.sign_in(create_token(cluster, "operator"))
    browser.activate_with_keyboard(".pair-card")
    browser.activate_with_keyboard(f"{TAKEOVER_BUTTON}:enabled")
    browser.wait_for_element("#dialog-confirm").click()
    browser.wait_for_text("#dialog-result", "the mirror is stale")
    assert browser.get_text("#dialog-result").startswith("Refused: ")


def test_load_says_that_it_is_truncated_and_filters_by_pool(cluster, browser):
    edit_responses(browser, "/v1/top", """
        const query = new URLSearchParams(path.split("?")[1]);
        const describe = (name, pool) => ({name, pool, pool_share: 0, reads_per_second: 1,
          writes_per_second: 1, read_bytes_per_second: 1, write_bytes_per_second: 1,
          read_latency_ms: 1, write_latency_ms: 1, max_latency_ms: 1});
        body.volumes = [
          ...Array.from({length: 20}, (_, index) => describe(`busy${index}`, "pair0-a-pool0")),
          describe("quiet", "pair0-b-pool0"),
        ].filter(({pool}) => pool.startsWith(query.get("scope"))).slice(0, query.get("limit"));""")
    browser.sign_in(create_token(cluster, "read-only"))
    open_page(browser, "load")
    browser.wait_for_text("main", "Only the 20 busiest")
    assert "quiet" not in browser.get_text("tbody")
    search = browser.wait_for_element("[data-control=search]")
    search.send_keys("pair0-b")
    browser.wait_for_text("main", "No pair or pool has that name")
    search.send_keys("-pool0")
    browser.wait_for_text("tbody", "quiet")
    assert "busy" not in browser.get_text("tbody") and "Only the" not in browser.get_text("main")


def test_time_until_full_has_a_fitting_unit(cluster, browser):
    edit_responses(browser, "/v1/status", """
        body.pools[0].days_until_full = 82 / 86400;
        body.pools[1].days_until_full = 7.6 / 24;""")
    browser.sign_in(create_token(cluster, "read-only"))
    open_page(browser, "capacity")
    browser.wait_for_text("td[data-label='Full in']", "82 s\n7.6 h")


def test_focus_stays_with_its_volume_and_sizes_keep_four_digits(cluster, browser):
    cluster.create_volume("records", "1023M")
    browser.sign_in(create_token(cluster, "operator"))
    open_page(browser, "volumes")
    browser.wait_for_text("tbody", "records\t1,023 MiB")
    browser.execute_script("arguments[0].focus()",
                           browser.wait_for_element("[data-control=resize]:enabled"))
    cluster.create_volume("images")  # It becomes the first row.
    browser.wait_for_text("tbody", "images")
    assert browser.switch_to.active_element.get_attribute("aria-label") == "Resize: records"
    browser.switch_to.active_element.click()
    wait_until(lambda: "It has 1,023 MiB" in browser.get_text("#dialog-description"))
