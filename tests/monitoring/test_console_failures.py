from harness.cluster import CONTROLLERS
from harness.waiting import wait_until
from monitoring.browser import TAKEOVER_BUTTON, create_token

LIST_CLIPPED_ELEMENTS = """
    return [...document.querySelectorAll("#application :is(a, button, td, td *, p, h1)")]
      .filter((element) => element.getBoundingClientRect().right > 390 ||
        (element.tagName === "P" && element.scrollHeight > element.clientHeight + 1))
      .map((element) => element.textContent);"""


def open_takeover_dialog(cluster, browser):
    browser.sign_in(create_token(cluster, "administrator"))
    browser.activate_with_keyboard(".pair-card")
    browser.activate_with_keyboard(f"{TAKEOVER_BUTTON}:enabled")
    return browser.wait_for_element("#dialog-confirm")


def test_dialog_is_disabled_by_stale_data_and_closed_by_navigation(cluster, browser):
    confirm_button = open_takeover_dialog(cluster, browser)
    cluster.run_dev("pause", "manager")
    browser.wait_for_text("#dialog-obstacle", "The data is stale")
    assert not confirm_button.is_enabled()
    cluster.run_dev("resume", "manager")
    wait_until(confirm_button.is_enabled)
    browser.back()
    wait_until(lambda: not confirm_button.is_displayed())


def test_lost_reply_is_an_unknown_outcome(cluster, browser):
    confirm_button = open_takeover_dialog(cluster, browser)
    browser.execute_script("""
        const fetchFromManager = fetch;
        window.fetch = async (path, options) => {
          const response = await fetchFromManager(path, options);
          if (options.method === "POST") throw new TypeError("connection lost");
          return response;
        };""")
    confirm_button.click()
    browser.wait_for_text("#dialog-result", "The outcome is unknown")
    assert not confirm_button.is_displayed()
    assert cluster.get_pools("pair0-a")[0]["current_owner"] == "pair0-b"


def test_button_regains_the_focus_after_being_disabled(cluster, browser):
    open_takeover_dialog(cluster, browser)
    browser.wait_for_element("#dialog-close").click()
    cluster.run_dev("kill", "manager")
    button = browser.wait_for_element(f"{TAKEOVER_BUTTON}:disabled")
    cluster.run_dev("start", "manager")
    wait_until(lambda: button.is_enabled() and browser.switch_to.active_element == button)


def test_unreachable_owner_has_unknown_usage_and_redundancy(cluster, browser):
    # The manager's report when only its own path to the owner is cut.
    browser.execute_script("""
        const fetchFromManager = fetch;
        window.fetch = async (path, options) => {
          const response = await fetchFromManager(path, options);
          if (path !== "/v1/status") return response;
          const status = await response.json();
          Object.assign(status.pools[0], {owner_unreachable: true, used_bytes: 0});
          Object.assign(status.controllers[0], {state: "down", link: "down"});
          return Response.json(status);
        };""")
    browser.sign_in(create_token(cluster, "read-only"))
    browser.activate_with_keyboard(".pair-card")
    browser.wait_for_text("td[data-label=Redundancy]", "unknown\nfull")
    browser.wait_for_text("td[data-label=Space]", "unknown\n")
    browser.wait_for_text("tbody", "pair0-a\tunreachable")


def test_reload_signs_in_once_etcd_returns(cluster, browser):
    browser.sign_in(create_token(cluster, "read-only"))
    browser.wait_for_element(".pair-card")
    cluster.run_dev("kill", "etcd")
    browser.refresh()
    browser.wait_for_element(".pair-card")  # The pools have confirmed the token.
    cluster.run_dev("kill", "pair0-a-watchdog", "pair0-b-watchdog", "pair0-a", "pair0-b")
    browser.refresh()
    browser.wait_for_text("#sign-in-error", "Retrying")
    cluster.run_dev("start", "etcd")
    browser.wait_for_element(".pair-card")


def test_nothing_is_clipped_on_a_narrow_screen(cluster, browser):
    cluster.create_volume("v" * 60)
    cluster.run("takeover", "pair0-a")
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True})
    browser.sign_in(create_token(cluster, "administrator"))
    browser.wait_for_element(".pair-card")
    for page, expected_text in [("volumes", "1 of 1"), ("pairs/pair0", "Recent events"),
                                ("capacity", "2 of 2")]:
        browser.execute_script("location.hash = arguments[0]", f"#/{page}")
        browser.wait_for_text("caption", expected_text)
        assert browser.execute_script(LIST_CLIPPED_ELEMENTS) == []

    cluster.run_dev("kill", *CONTROLLERS)
    (cluster.directory / "encryption-key").write_text("0" * 64)
    cluster.run_dev("start", *CONTROLLERS)
    browser.execute_script("location.hash = '#/pairs'")
    browser.wait_for_text(".pair-card", "key_file does not unlock it")
    assert browser.execute_script(LIST_CLIPPED_ELEMENTS) == []
