"""Expected: The shipped rules do not report a stop of a chain that commits.

Actual: One scraped node without peer links fires the critical `HandoffChainStopped` while the chain commits.

--control leaves all links intact.
"""

import json
import subprocess
import time
import urllib.request

from harness.common import SOURCE_DIRECTORY, Json, Verdict, poll_until, require_value
from harness.filtered_links import run_test
from harness.wan import Cluster

PROMETHEUS_ADDRESS, OBSERVATION_S = "127.0.0.1:9090", 40


def query_prometheus(path: str) -> Json | None:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}", timeout=5
        ) as response:
            return json.load(response)["data"]
    except OSError:
        return None


def test_isolated_node(is_control: bool) -> Verdict:
    with Cluster([100] * 6 + [10], {}) as cluster:
        cluster.start_chain()
        isolated_node, config_path = cluster.nodes[-1], cluster.directory / "prometheus.yml"
        targets = [f"{node.ip_address}:{node.api_port}" for node in cluster.nodes]
        config_path.write_text(
            json.dumps(
                {
                    "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
                    "rule_files": [f"{SOURCE_DIRECTORY}/deploy/alerts.yml"],
                    "scrape_configs": [{"job_name": "handoff", "static_configs": [{"targets": targets}]}],
                }
            )
        )
        prometheus = subprocess.Popen(
            [
                "prometheus",
                f"--config.file={config_path}",
                f"--storage.tsdb.path={cluster.directory}/prometheus",
                f"--web.listen-address={PROMETHEUS_ADDRESS}",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:

            def count_targets() -> int:
                return len((query_prometheus("query?query=handoff_is_ready") or {}).get("result", []))

            require_value(poll_until(lambda: count_targets() == len(targets), 40, 1), "Prometheus scrapes every node")
            if not is_control:
                cluster.set_round_trips(
                    lambda source, destination: None if isolated_node.index in (source, destination) else 0
                )
            summaries, commit_count, deadline = set(), 0, time.monotonic() + OBSERVATION_S
            while time.monotonic() < deadline:
                require_value(cluster.nodes[0].submit_transfer().get("status") == "committed", "each transfer commits")
                commit_count += 1
                alerts = require_value(query_prometheus("alerts"), "Prometheus responds")["alerts"]
                summaries |= {
                    (alert["labels"]["severity"], alert["annotations"]["summary"])
                    for alert in alerts
                    if alert["labels"]["alertname"] == "HandoffChainStopped" and alert["state"] == "firing"
                }
                time.sleep(1)
            other_alerts = sorted(f"{alert['labels']['alertname']}:{alert['state']}" for alert in alerts)
        finally:
            prometheus.kill()
            prometheus.wait()
        return (
            bool(summaries),
            f"{commit_count} of {commit_count} transfers committed; HandoffChainStopped: "
            f"{max(summaries, default=None)}; alerts at the end: {other_alerts}",
        )


run_test(test_isolated_node)
