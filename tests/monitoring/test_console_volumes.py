import pytest
from selenium.webdriver.common.keys import Keys

from harness.bench_process import BenchProcess
from harness.cluster import CONTROLLERS
from harness.hosts import register_host
from harness.sites import connect_sites, wait_for_state
from harness.waiting import wait_until
from monitoring.browser import create_token


def open_page(browser, name):
    browser.wait_for_element(f"nav [href='#/{name}']").click()


def submit_dialog(browser, control, keys, expected_text):
    browser.activate_with_keyboard(f"[data-control={control}]:enabled")
    for key in [*keys, Keys.ENTER]:
        browser.press_keys(key)
    browser.wait_for_text("#dialog-result", expected_text)
    browser.press_keys(Keys.ESCAPE)


def test_mapping_changes_its_mode_only_after_a_confirmation(cluster, browser):
    register_host(cluster, "db1")
    cluster.create_volume("records")
    cluster.run("volume", "map", "records", "db1", "--read-only")
    browser.sign_in(create_token(cluster, "administrator"))
    open_page(browser, "volumes")
    browser.wait_for_text("tbody", "db1 (read-only)")
    submit_dialog(browser, "map", ["db1"], "records is mapped read-only to db1")
    assert cluster.run_json("volume", "show", "records")["hosts"][0]["read_only"]
    submit_dialog(browser, "map", ["db1", Keys.TAB, Keys.TAB, Keys.SPACE], "db1, read-write")
    assert not cluster.run_json("volume", "show", "records")["hosts"][0]["read_only"]


def test_snapshots_locks_schedules_and_deleted_volumes(cluster, browser):
    cluster.run("snapshot", "create", cluster.create_volume("records") + "@first")
    cluster.run("schedule", "create", "yearly", "--volume", "records", "--every", "365d", "--keep",
                2, "--lock", "36h")
    wait_until(lambda: "records@yearly-" in cluster.run("snapshot", "list").stdout)
    browser.sign_in(create_token(cluster, "administrator"))
    open_page(browser, "schedules")
    browser.wait_for_text("tbody", "yearly\t365 d\t2\t36 h")
    browser.wait_for_element("tbody [href='#/volumes/records']").click()
    browser.wait_for_text("tbody", "\tyearly\tlocked until")
    submit_dialog(browser, "action", ["7"], "Locked records@first for 7 d")
    browser.wait_for_text("tbody", "\t–\tlocked until")

    cluster.run("volume", "delete", "records")
    open_page(browser, "deleted")
    browser.wait_for_text("tbody", "records\t0 B of 64 MiB")
    submit_dialog(browser, "action", [], "Restored records")
    browser.wait_for_text("caption", "0 of 0 volumes")
    assert cluster.run_json("volume", "show", "records")["schedules"] == ["yearly"]


def test_replication_shows_its_lag_and_its_interruption(cluster, second_cluster, browser):
    connect_sites(cluster, "east", second_cluster.start(), "west")
    cluster.run("replication", "create", "offsite", "--volume", cluster.create_volume("records"),
                "--to", "west", "--every", "1s")
    wait_for_state(cluster, "offsite", "sending")
    browser.sign_in(create_token(cluster, "administrator"))
    open_page(browser, "replications")
    browser.wait_for_text("tbody", "offsite\tsource for west\tsending\t1 s")
    second_cluster.run("remote", "remove", "east")
    wait_for_state(cluster, "offsite", "interrupted")
    open_page(browser, "schedules")
    open_page(browser, "replications")
    browser.wait_for_text("tbody", "refuses the credential")


@pytest.mark.cluster_settings({"tls.mode": "always"})
def test_daily_work_with_the_keyboard_over_tls(cluster, browser):
    assert browser.current_url.startswith("https://")
    host = register_host(cluster, "db1")
    browser.sign_in(create_token(cluster, "administrator"))
    open_page(browser, "volumes")
    submit_dialog(browser, "create", ["<b>", Keys.TAB, "1"], "'<b>' is invalid")
    submit_dialog(browser, "create", ["records", Keys.TAB, "1"], "Created records")
    submit_dialog(browser, "resize", ["2"], "records has 2 GiB")
    submit_dialog(browser, "map", ["db1"], "Mapped records to db1")
    submit_dialog(browser, "snapshot", ["first"], "Created records@first")
    browser.wait_for_text("tbody", "records\t2 GiB")
    volume = cluster.run_json("volume", "show", "records")
    assert (volume["size_bytes"], volume["hosts"][0]["name"]) == (2 << 30, "db1")
    assert "records@first" in cluster.run("snapshot", "list").stdout

    open_page(browser, "hosts")
    browser.wait_for_text("tbody", "no known path")
    with BenchProcess(host, "records", size="8M", rate=100, duration="10m"):
        browser.wait_for_text("tbody .ok", "redundant")
        open_page(browser, "load")
        browser.wait_for_text("tbody", "db1\trecords")
    open_page(browser, "capacity")
    browser.wait_for_text("tbody", "\t2 GiB\t")


def test_view_survives_a_reload_and_the_back_button(cluster, browser):
    for name in ("lab2", "lab10", "lab1", "records"):
        cluster.create_volume(name)
    browser.sign_in(create_token(cluster, "read-only"))
    open_page(browser, "volumes")
    browser.wait_for_element("[data-control=search]").send_keys("lab")
    for order in ("-Volume", "Used", "-Used"):
        browser.wait_for_element(f"[data-control=sort][value='{order}']").click()

    def verify_view():
        wait_until(lambda: browser.get_text("bdi").split() == ["lab1", "lab2", "lab10"])
        assert "Used ↓" in browser.get_text("thead")
        assert browser.wait_for_element("[data-control=search]").get_property("value") == "lab"

    verify_view()
    browser.refresh()
    verify_view()
    open_page(browser, "events")
    browser.back()
    verify_view()


def test_volume_of_an_offline_pool_is_listed(cluster, browser):
    cluster.create_volume("records")
    browser.sign_in(create_token(cluster, "read-only"))
    cluster.run_dev("kill", *CONTROLLERS)
    open_page(browser, "volumes")
    browser.wait_for_text("tbody", "records\tunknown\tunknown")
    browser.wait_for_text("tbody .critical", "offline")
