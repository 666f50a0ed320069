"""Checks that every query of the Grafana dashboard is valid and names exported metrics.

Usage: check_dashboard.py DASHBOARD_FILE METRICS_FILE

METRICS_FILE is a scrape of a healthy replica.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

# A family without a member is not exported.
EMPTY_FAMILIES = {"heronfield_alarm", "heronfield_refused_requests_total"}


def main() -> None:
    dashboard = json.loads(Path(sys.argv[1]).read_text())
    queries = [
        target["expr"] for panel in dashboard["panels"] for target in panel["targets"]
    ]
    exported = set(re.findall(r"^\w+", Path(sys.argv[2]).read_text(), re.MULTILINE))
    queried = set(re.findall(r"heronfield_\w+", " ".join(queries)))
    if missing := queried - exported - EMPTY_FAMILIES:
        sys.exit(f"no replica exports {sorted(missing)}")
    rules = [
        {"record": f"query_{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(queries)
    ]
    with tempfile.NamedTemporaryFile("w") as rule_file:
        json.dump({"groups": [{"name": "dashboard", "rules": rules}]}, rule_file)
        rule_file.flush()
        subprocess.run(["promtool", "check", "rules", rule_file.name], check=True)


if __name__ == "__main__":
    main()
