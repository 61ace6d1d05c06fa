/** The queries of `deploy/grafana-dashboard.json`, on a Prometheus that scrapes a devnet. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { type TestContext, test } from "node:test";

import { TEST_OPTIONS, startDevnet, startProcess, waitUntil } from "#devnet";

interface Dashboard {
  panels: { targets?: { expr: string }[] }[];
}

interface QueryResponse {
  error?: string;
  data?: { result: unknown[] };
}

const DASHBOARD = JSON.parse(
  readFileSync(new URL("../../grafana-dashboard.json", import.meta.url), "utf8"),
) as Dashboard;

/** No other test binds this loopback address or connects from it, so a free port of it stays free. */
const PROMETHEUS_HOST = "127.0.90.90";

async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, PROMETHEUS_HOST);
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

/** Returns the URL of a Prometheus that scrapes `nodeUrls`. */
async function startPrometheus(context: TestContext, nodeUrls: string[]): Promise<string> {
  const address = `${PROMETHEUS_HOST}:${await findFreePort()}`;
  const targets = nodeUrls.map((url) => new URL(url).host);
  const job = { job_name: "handoff", scrape_interval: "1s", static_configs: [{ targets }] };
  // Prometheus opens its storage after it begins to listen.
  await startProcess(context, "prometheus", "storage/wal", (directory) => {
    writeFileSync(join(directory, "prometheus.yml"), JSON.stringify({ scrape_configs: [job] }));
    const files = ["--config.file=prometheus.yml", "--storage.tsdb.path=storage"];
    return [...files, `--web.listen-address=${address}`, "--log.level=warn"];
  });
  const url = `http://${address}`;
  await waitUntil("Prometheus is ready", async () => (await fetch(`${url}/-/ready`)).ok);
  return url;
}

/** Substitutes the dashboard's variables as Grafana does, and fails if the query is invalid. */
async function countSeries(prometheusUrl: string, expression: string): Promise<number> {
  const query = expression
    .replaceAll("$job", "handoff")
    .replaceAll("$instance", ".+")
    .replaceAll("$__rate_interval", "1m");
  const body = new URLSearchParams({ query });
  const response = await fetch(`${prometheusUrl}/api/v1/query`, { method: "POST", body });
  const { error, data } = (await response.json()) as QueryResponse;
  assert.ok(data, `${query}: ${error ?? response.statusText}`);
  return data.result.length;
}

test(
  "each query of the dashboard, and each of its metrics, has data",
  TEST_OPTIONS,
  async (context) => {
    const devnet = await startDevnet(context, "--remote-signers 1 --rate 50");
    const url = await startPrometheus(context, devnet.urls);
    // Only a missing validator has a `handoff_missing_validator_stake`.
    const { pid } = devnet.nodes[3];
    process.kill(pid, "SIGKILL");

    const queries = DASHBOARD.panels.flatMap(({ targets = [] }) => targets.map(({ expr }) => expr));
    const metrics = new Set(queries.flatMap((query) => query.match(/\w+(?=\{)/g) ?? []));
    assert.ok(metrics.has("handoff_epoch"));
    for (const expression of [...metrics, ...queries]) {
      await waitUntil(
        `${expression} has data`,
        async () => (await countSeries(url, expression)) > 0,
      );
    }
  },
);
