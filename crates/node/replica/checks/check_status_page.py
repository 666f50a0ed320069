"""Watches the status page of a loaded test network in Chromium through outages.

Usage: check_status_page.py PAGE_URL CLUSTER_DIRECTORY
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

from playwright.sync_api import Browser, Page, expect, sync_playwright

TIMEOUT_MS = 60_000
LOAD_RATE = 500
OUTAGE_MS = int(os.environ.get("STATUS_PAGE_OUTAGE_MS", 15_000))
PAUSE_MS = 10_000
SHORT_PAUSE_MS = 2000
OBSERVER_INDEX = 100
# Keeps the largest figures that the page has shown in `window.maxima`.
MAXIMA_SCRIPT = """() => {
  window.maxima = { leaderCount: 0, rate: 0, p99: 0 };
  const readNumber = (id) => {
    const text = document.getElementById(id).textContent;
    return Number(text.split(" ").at(-1).replaceAll(",", "")) || 0;
  };
  new MutationObserver(() => {
    const leaderCount = document.querySelectorAll("#replicas b").length;
    const values = { leaderCount, rate: readNumber("rate"), p99: readNumber("p99") };
    for (const key in values) maxima[key] = Math.max(maxima[key], values[key]);
  }).observe(document.body, { childList: true, subtree: true });
}"""


def send_signal(cluster_directory: Path, index: int, number: signal.Signals) -> None:
    pid_file = cluster_directory / f"replica-{index}" / "replica.pid"
    os.kill(int(pid_file.read_text()), number)


def start_replica(cluster_directory: Path, index: int, stack: ExitStack) -> None:
    config_file = cluster_directory / f"replica-{index}" / "replica.toml"
    command = ["heronfield", "replica", "run", "--config", str(config_file)]
    process = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    stack.callback(stack.enter_context(process).kill)


def open_page(browser: Browser, url: str, errors: list[str]) -> Page:
    page = browser.new_page()
    page.on("pageerror", lambda error: errors.append(str(error)))
    page.goto(url)
    page.evaluate(MAXIMA_SCRIPT)
    return page


def build_page_url(first_url: str, index: int) -> str:
    """The monitoring ports of a test network are consecutive."""
    return f"http://127.0.0.1:{(urlsplit(first_url).port or 0) + index}/"


def find_leader_index(page: Page) -> int:
    cell = page.locator("#replicas td", has_text="leader")
    return int(cell.inner_text().split()[0])


def save_screenshot(page: Page, name: str) -> None:
    if output_directory := os.environ.get("STATUS_PAGE_SCREENSHOTS"):
        page.screenshot(path=Path(output_directory) / f"{name}.png", full_page=True)


def check_healthy_cluster(page: Page) -> None:
    expect(page.get_by_role("status")).to_contain_text("7 of 7 replicas are ready")
    expect(page.locator("#replicas tr")).to_have_count(7)
    expect(page.locator("#replicas").get_by_text("leader")).to_have_count(1)
    expect(page.locator("#rate")).to_have_text(re.compile(r"^[1-9]"))
    expect_plotted_line(page, "#rate-plot")
    save_screenshot(page, "healthy")


def expect_plotted_line(page: Page, plot: str) -> None:
    line = page.locator(f"{plot} path").first
    expect(line).to_have_attribute("d", re.compile(r"(L[\d.]+,[\d.]+){3}"))


def check_latency(leader_page: Page, follower_page: Page) -> None:
    """A sample that no reply ends would grow with the age of the load."""
    leader_page.wait_for_timeout(PAUSE_MS)
    for page in [leader_page, follower_page]:
        expect(page.locator("#p99")).to_have_text(re.compile(r"^p99 \d{1,3}(\.\d)?$"))
        expect_plotted_line(page, "#latency-plot")
        max_latency_ms = page.evaluate("maxima.p99")
        assert max_latency_ms < PAUSE_MS / 2, f"{max_latency_ms=}"


def check_lost_quorum(
    page: Page,
    open_replica_page: Callable[[int], Page],
    cluster_directory: Path,
    stack: ExitStack,
) -> None:
    summary, rows = page.get_by_role("status"), page.locator("#replicas tr")
    for index in [5, 6]:
        send_signal(cluster_directory, index, signal.SIGTERM)
        expect(rows.nth(index)).to_contain_text("unreachable")
    expect(summary).to_have_text("5 of 7 replicas are ready. None may stop.")
    send_signal(cluster_directory, 4, signal.SIGTERM)
    expect(rows.first).to_contain_text("no quorum")
    expect(summary).to_have_text(
        "4 of 7 replicas are reachable and can vote. Commits need 5. "
        "The quorum returns with 1 more."
    )
    expect(page.locator("#rate")).to_have_text("0")
    page.wait_for_timeout(OUTAGE_MS)
    save_screenshot(page, "no-quorum")
    for index in [4, 5, 6]:
        start_replica(cluster_directory, index, stack)
    # Neither this page nor that of a restarted replica has seen the stall.
    expect(rows.nth(4)).not_to_contain_text("unreachable")
    new_pages = [open_replica_page(index) for index in [1, 4]]
    expect(summary).to_contain_text("replicas are ready")
    for any_page in [page, *new_pages]:
        expect(any_page.locator("#p50")).to_have_text(re.compile(r"^p50 \d+,\d{3}$"))
    save_screenshot(page, "after-outage")
    check_catch_up(page)
    for new_page in new_pages:
        check_plotted_rate(new_page)
        new_page.close()
    max_latency_ms = page.evaluate("maxima.p99")
    # A histogram bucket spans a factor of 1.19.
    assert max_latency_ms > OUTAGE_MS / 1.2, f"{max_latency_ms=}"


def check_stale_page(page: Page) -> None:
    expect(page.get_by_role("status")).to_contain_text("This replica does not answer")
    expect(page.locator(".ok")).to_have_count(0)
    expect(page.locator("#replicas")).not_to_contain_text(re.compile("ready|leader"))
    expect(page.locator("#rate")).to_have_text("–")
    save_screenshot(page, "stale")


def check_catch_up(page: Page) -> None:
    """Checks the plot of the rate while an outage ends."""
    page.evaluate("maxima.rate = 0")
    check_plotted_rate(page)


def check_plotted_rate(page: Page) -> None:
    check_healthy_cluster(page)
    page.wait_for_timeout(2000)
    max_rate = page.evaluate("maxima.rate")
    assert max_rate < 4 * LOAD_RATE, f"catch-up is plotted as load: {max_rate=}"
    path = page.locator("#rate-plot path").get_attribute("d") or ""
    for start, end in re.findall(r"([\d.]+),[\d.]+(?:h0)?(?=L([\d.]+))", path):
        seconds = (float(end) - float(start)) * 120 / 430
        assert seconds < 4, f"a line joins samples {seconds} s apart"


def check_resumed_replica(page_url: str, cluster_directory: Path) -> None:
    """Reads the metrics, because the page may miss a brief state."""

    def read_metrics(index: int) -> dict[str, float]:
        with urlopen(f"{build_page_url(page_url, index)}metrics") as response:
            pairs = re.findall(
                r"^heronfield_(\S+) (\S+)$", response.read().decode(), re.M
            )
        return {name: float(value) for name, value in pairs}

    send_signal(cluster_directory, 6, signal.SIGSTOP)
    time.sleep(OUTAGE_MS / 1000 - 5)
    min_height = read_metrics(0)["committed_height"]
    time.sleep(5)
    send_signal(cluster_directory, 6, signal.SIGCONT)
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while True:
        metrics = read_metrics(6)
        assert 'alarm{kind="clock_offset"}' not in metrics, metrics[
            "clock_offset_seconds"
        ]
        if metrics["ready"]:
            break
        assert time.monotonic() < deadline, "the resumed replica is not ready"
    height = metrics["committed_height"]
    assert height >= min_height, f"ready at {height=}, but {min_height=}"


def check_cut_off_replica(page: Page, cluster_directory: Path) -> None:
    """To replica 0, paused peers look the same as a cut link."""
    for index in range(1, 7):
        send_signal(cluster_directory, index, signal.SIGSTOP)
    expect(page.get_by_role("status")).to_have_text(
        "This replica reaches 0 of its 6 peers. "
        "It is cut off or they are down, so the cluster's state is unknown."
    )
    for index in range(1, 7):
        send_signal(cluster_directory, index, signal.SIGCONT)
    check_catch_up(page)


def check_restart_of_five(
    page: Page, cluster_directory: Path, stack: ExitStack
) -> None:
    """Only f replicas see the stall."""
    for index in range(2, 7):
        send_signal(cluster_directory, index, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("reaches 1 of its 6 peers")
    page.evaluate("maxima.p99 = 0")
    page.wait_for_timeout(PAUSE_MS)
    for index in range(2, 7):
        start_replica(cluster_directory, index, stack)
    check_healthy_cluster(page)
    expect(page.locator("#p99")).to_have_text(re.compile(r"^p99 \d"))
    max_latency_ms = page.evaluate("maxima.p99")
    assert max_latency_ms > PAUSE_MS / 2, f"{max_latency_ms=}"


def check_blocked_links(page: Page, cluster_directory: Path, stack: ExitStack) -> None:
    summary = page.get_by_role("status")
    config_file = cluster_directory / "replica-0" / "replica.toml"
    config = config_file.read_text()
    other_settings = re.sub(r"(?m)^blocked_peers .*$", "", config)
    config_file.write_text(f"blocked_peers = [1, 2]\n{other_settings}")
    expect(page.locator("#alarms")).to_contain_text("Replica 0, has no link to 1, 2")
    expect(summary).to_have_class("warning")
    for index in [5, 6]:
        send_signal(cluster_directory, index, signal.SIGKILL)
    expect(summary).to_contain_text("Commits continue. 5 of 7 replicas are reachable")
    save_screenshot(page, "blocked-links")
    config_file.write_text(config)
    for index in [5, 6]:
        start_replica(cluster_directory, index, stack)
    check_healthy_cluster(page)


def run_command(cluster_directory: Path, arguments: str) -> str:
    command = ["heronfield", "--json", *arguments.split()]
    output = subprocess.check_output(command, cwd=cluster_directory, text=True)
    return output.splitlines()[-1]


def enact_proposal(cluster_directory: Path, name: str, action: str) -> None:
    run_command(cluster_directory, f"governance propose {name}.json {action}")
    approvals = [f"{name}-{index}.json" for index in range(5)]
    for index, approval in enumerate(approvals):
        options = f"--config replica-{index}/operator.toml --output {approval}"
        run_command(cluster_directory, f"governance approve {name}.json {options}")
    options = f"{' '.join(approvals)} --config replica-0/operator.toml"
    run_command(cluster_directory, f"governance submit {name}.json {options}")


def check_narrow_layout(page: Page) -> None:
    page.set_viewport_size({"width": 390, "height": 800})
    hidden_width = page.locator(".panel").first.evaluate(
        "(panel) => panel.scrollWidth - panel.clientWidth"
    )
    assert hidden_width == 0, f"{hidden_width=}"
    save_screenshot(page, "narrow")


def check_observer(
    page: Page,
    open_replica_page: Callable[[int], Page],
    cluster_directory: Path,
    stack: ExitStack,
) -> None:
    """It listens on the two ports after those of the voters' pages."""
    with urlopen(f"{page.url}cluster.json") as response:
        view = json.load(response)
    addresses = ",".join(replica["address"] for replica in view["replicas"])
    monitoring_address, address = (
        urlsplit(build_page_url(page.url, offset)).netloc for offset in [7, 8]
    )
    name = f"replica-{OBSERVER_INDEX}"
    run_command(cluster_directory, f"keys replica {name}")
    options = f"--descriptor {name}/descriptor.json --address {address}"
    action = f"admit-observer --index {OBSERVER_INDEX} {options}"
    enact_proposal(cluster_directory, "admit", action)
    expect(page.locator("#source")).to_contain_text("epoch 1")
    row = page.locator("#replicas tr", has_text="observer")
    expect(row).to_contain_text(f"since epoch 1, at {address}")
    expect(row).to_contain_text("unreachable")
    expect(page.get_by_role("status")).to_contain_text("0 of 1 observers are ready")
    run_command(
        cluster_directory,
        f"replica join {name} --genesis genesis.json --addresses {addresses} "
        f"--fingerprint {view['cluster_id']} --monitoring {monitoring_address}",
    )
    start_replica(cluster_directory, OBSERVER_INDEX, stack)
    expect(row).to_contain_text("ready")
    observer_page = open_replica_page(7)
    summary = observer_page.get_by_role("status")
    expect(summary).to_contain_text("1 of 1 observers are ready")
    with (cluster_directory / name / "replica.toml").open("a") as config_file:
        config_file.write("[")
    expect(observer_page.locator("#alarms")).to_contain_text(
        f"Replica {OBSERVER_INDEX}, config_invalid"
    )
    expect(summary).to_have_class("warning")
    save_screenshot(observer_page, "observer")
    check_narrow_layout(observer_page)
    action = f"remove-observer --index {OBSERVER_INDEX}"
    enact_proposal(cluster_directory, "remove", action)
    expect(summary).to_contain_text("This replica is retired")
    expect(observer_page.locator("table")).to_be_hidden()
    save_screenshot(observer_page, "retired")
    observer_page.close()


def check_cold_start(page: Page, cluster_directory: Path, stack: ExitStack) -> None:
    summary = page.get_by_role("status")
    for index in range(7):
        send_signal(cluster_directory, index, signal.SIGKILL)
    check_stale_page(page)
    for index in range(4):
        start_replica(cluster_directory, index, stack)
    expect(summary).to_have_text(
        "4 of 7 replicas are reachable and can vote. Commits need 5. "
        "The quorum returns with 1 more."
    )
    for index in range(4, 7):
        shutil.rmtree(cluster_directory / f"replica-{index}" / "data")
        start_replica(cluster_directory, index, stack)
    expect(summary).to_have_text(
        "3 of 7 replicas have lost their voting records. "
        "Commits need an original disk or a view reset."
    )


def check_local_outages(page: Page, cluster_directory: Path, stack: ExitStack) -> None:
    send_signal(cluster_directory, 0, signal.SIGSTOP)
    page.wait_for_timeout(SHORT_PAUSE_MS)
    send_signal(cluster_directory, 0, signal.SIGCONT)
    check_catch_up(page)

    send_signal(cluster_directory, 0, signal.SIGSTOP)
    page.wait_for_timeout(PAUSE_MS)
    check_stale_page(page)
    send_signal(cluster_directory, 0, signal.SIGCONT)
    check_catch_up(page)

    send_signal(cluster_directory, 0, signal.SIGTERM)
    check_stale_page(page)
    page.wait_for_timeout(PAUSE_MS)
    start_replica(cluster_directory, 0, stack)
    check_catch_up(page)


def main() -> None:
    page_url, cluster_directory = sys.argv[1], Path(sys.argv[2])
    expect.set_options(timeout=TIMEOUT_MS)
    errors: list[str] = []
    with sync_playwright() as playwright, ExitStack() as stack:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))

        def open_replica_page(index: int) -> Page:
            return open_page(browser, build_page_url(page_url, index), errors)

        page = open_replica_page(0)
        check_healthy_cluster(page)
        leader_index = find_leader_index(page)
        pages = [open_replica_page((leader_index + step) % 7) for step in [0, 1]]
        check_latency(*pages)
        for other_page in pages:
            other_page.close()
        check_lost_quorum(page, open_replica_page, cluster_directory, stack)
        check_local_outages(page, cluster_directory, stack)
        check_resumed_replica(page_url, cluster_directory)
        check_cut_off_replica(page, cluster_directory)
        assert page.evaluate("maxima.leaderCount") == 1
        check_restart_of_five(page, cluster_directory, stack)
        check_blocked_links(page, cluster_directory, stack)
        check_observer(page, open_replica_page, cluster_directory, stack)
        check_cold_start(page, cluster_directory, stack)
    assert not errors, f"script errors: {errors}"


if __name__ == "__main__":
    main()
