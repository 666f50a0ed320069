"""Watches the status page of a loaded test network in Chromium through outages.

Usage: check_status_page.py PAGE_URL CLUSTER_DIRECTORY
"""

import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from playwright.sync_api import Page, expect, sync_playwright

TIMEOUT_MS = 60_000
LOAD_RATE = 500
OUTAGE_MS = int(os.environ.get("STATUS_PAGE_OUTAGE_MS", 15_000))
PAUSE_MS = 10_000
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


def save_screenshot(page: Page, name: str) -> None:
    if output_directory := os.environ.get("STATUS_PAGE_SCREENSHOTS"):
        page.screenshot(path=Path(output_directory) / f"{name}.png", full_page=True)


def check_healthy_cluster(page: Page) -> None:
    expect(page.get_by_role("status")).to_contain_text("7 of 7 replicas are ready")
    expect(page.locator("#replicas tr")).to_have_count(7)
    expect(page.locator("#replicas").get_by_text("leader")).to_have_count(1)
    expect(page.locator("#rate")).to_have_text(re.compile(r"^[1-9]"))
    expect(page.locator("#p99")).to_have_text(re.compile(r"^p99 \d"))
    for plot in ["#rate-plot", "#latency-plot"]:
        line = page.locator(f"{plot} path").first
        expect(line).to_have_attribute("d", re.compile(r"(L[\d.]+,[\d.]+){3}"))
    save_screenshot(page, "healthy")


def check_lost_quorum(page: Page, cluster_directory: Path, stack: ExitStack) -> None:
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
    check_catch_up(page)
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
    check_healthy_cluster(page)
    page.wait_for_timeout(2000)
    max_rate = page.evaluate("maxima.rate")
    assert max_rate < 4 * LOAD_RATE, f"catch-up is plotted as load: {max_rate=}"
    path = page.locator("#rate-plot path").get_attribute("d") or ""
    for start, end in re.findall(r"([\d.]+),[\d.]+(?:h0)?(?=L([\d.]+))", path):
        seconds = (float(end) - float(start)) * 120 / 430
        assert seconds < 4, f"a line joins samples {seconds} s apart"


def check_local_outages(page: Page, cluster_directory: Path, stack: ExitStack) -> None:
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
        page = browser.new_page()
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.goto(page_url)
        page.evaluate(MAXIMA_SCRIPT)
        check_healthy_cluster(page)
        check_lost_quorum(page, cluster_directory, stack)
        check_local_outages(page, cluster_directory, stack)
        assert page.evaluate("maxima.leaderCount") == 1
    assert not errors, f"script errors: {errors}"


if __name__ == "__main__":
    main()
