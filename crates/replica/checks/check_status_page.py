"""Watches the status page of a loaded test network in Chromium while replicas stop.

Usage: check_status_page.py PAGE_URL CLUSTER_DIRECTORY
"""

import os
import re
import shutil
import signal
import sys
from pathlib import Path

from playwright.sync_api import Page, expect, sync_playwright

TIMEOUT_MS = 60_000


def stop_replica(cluster_directory: Path, index: int) -> None:
    pid_file = cluster_directory / f"replica-{index}" / "replica.pid"
    os.kill(int(pid_file.read_text()), signal.SIGTERM)


def check_healthy_cluster(page: Page) -> None:
    expect(page.get_by_role("status")).to_contain_text("7 of 7 replicas are ready")
    expect(page.locator("#replicas tr")).to_have_count(7)
    expect(page.locator("#replicas").get_by_text("leader")).to_have_count(1)
    expect(page.locator("#rate")).to_have_text(re.compile(r"^[1-9]"))
    expect(page.locator("#p99")).to_have_text(re.compile(r"^p99 \d"))
    for plot in ["#rate-plot", "#latency-plot"]:
        line = page.locator(f"{plot} path").first
        expect(line).to_have_attribute("d", re.compile(r"(L[\d.]+,[\d.]+){3}"))


def check_failures(page: Page, cluster_directory: Path) -> None:
    summary, rows = page.get_by_role("status"), page.locator("#replicas tr")
    for index in [5, 6]:
        stop_replica(cluster_directory, index)
        expect(rows.nth(index)).to_contain_text("unreachable")
    expect(summary).to_have_text("5 of 7 replicas are ready. None may stop.")
    if screenshot_path := os.environ.get("STATUS_PAGE_SCREENSHOT"):
        page.screenshot(path=screenshot_path, full_page=True)
    stop_replica(cluster_directory, 4)
    expect(rows.first).to_contain_text("no quorum")
    expect(summary).to_contain_text("Commits need 5.")
    stop_replica(cluster_directory, 0)
    expect(summary).to_contain_text("This replica does not answer")


def main() -> None:
    page_url, cluster_directory = sys.argv[1], Path(sys.argv[2])
    expect.set_options(timeout=TIMEOUT_MS)
    errors: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page()
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.goto(page_url)
        check_healthy_cluster(page)
        check_failures(page, cluster_directory)
    assert not errors, f"script errors: {errors}"


if __name__ == "__main__":
    main()
