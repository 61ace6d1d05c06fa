/**
 * The status page in Chromium: the program `$CHROMIUM`, or else `/usr/bin/chromium`. If
 * `$SCREENSHOT_DIRECTORY` is set, each checked state is saved there.
 */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";

import puppeteer, { type Page } from "puppeteer-core";

import { TEST_OPTIONS, runCommand, startDevnet, waitUntil } from "#devnet";

const DESKTOP = { width: 1280, height: 900 };
const PHONE = { width: 390, height: 844 };

/** Forwards to `targetUrl`, but responds to `failingPaths` as a proxy without a backend does. */
interface Gateway {
  targetUrl: string;
  failingPaths?: RegExp;
  /** Changes a JSON response in place. A `code` in it makes it an error. */
  editResponse?: (path: string, body: Record<string, unknown>) => void;
}

/** Matches the warnings about the host's disks, memory and other limited resources. */
const HOST_WARNING = /^the data directory's disk has |^\d+ of the \d+ .* are in use: /;

/** A test host that is short of any resource would otherwise never show "Ready". */
function omitHostWarnings(path: string, body: Record<string, unknown>): void {
  if (path.split("?")[0] !== "/v1/status") return;
  body.warnings = (body.warnings as string[]).filter((warning) => !HOST_WARNING.test(warning));
}

async function openPage(context: TestContext, gateway: Gateway): Promise<Page> {
  const server = createServer((incoming, response) => {
    const path = incoming.url ?? "/";
    if (gateway.failingPaths?.test(path)) {
      response.writeHead(502).end("<html>Bad Gateway</html>");
      return;
    }
    const forwarded = request(gateway.targetUrl + path, (upstream) => {
      const { editResponse } = gateway;
      if (!editResponse || upstream.statusCode !== 200 || !path.startsWith("/v1/")) {
        upstream.pipe(response.writeHead(upstream.statusCode ?? 502, upstream.headers));
        return;
      }
      (json(upstream) as Promise<Record<string, unknown>>).then(
        (body) => {
          editResponse(path, body);
          response.writeHead(body.code ? 503 : 200).end(JSON.stringify(body));
        },
        () => response.destroy(),
      );
    });
    forwarded.on("error", () => response.destroy()).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await puppeteer.launch({
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    args: [
      "--disable-component-update",
      "--disable-quic",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    ],
    defaultViewport: DESKTOP,
    pipe: true,
  });
  context.after(async () => {
    await browser.close();
    server.close().closeAllConnections();
  });
  const page = await browser.newPage();
  page.on("pageerror", (error) => assert.fail(`the page threw ${String(error)}`));
  page.on("console", (message) => {
    assert.doesNotMatch(message.text(), /Content Security Policy/);
  });
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  return page;
}

async function readText(page: Page, selector: string): Promise<string> {
  const text = await page.$eval(selector, (element) => element.textContent);
  return text.replaceAll("\u00a0", " ");
}

/** Survives a reload of the page. */
async function waitForText(page: Page, selector: string, ...texts: string[]): Promise<void> {
  const hasTexts = (selector: string, texts: string[]) =>
    texts.every((text) => document.querySelector(selector)?.textContent.includes(text));
  await page
    .waitForFunction(hasTexts, { polling: 100, timeout: 60_000 }, selector, texts)
    .catch(async () => {
      assert.fail(`expected ${texts.join(", ")} in ${selector}: ${await readText(page, "body")}`);
    });
}

/** Lists each word or number that spans two lines or leaves the viewport. Only a key may wrap. */
function listBrokenWords(): string[] {
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  const words: string[] = [];
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    if (node.parentElement?.matches(".copy")) continue;
    for (const { 0: word, index } of node.textContent?.matchAll(/[\w,.%]+/g) ?? []) {
      const range = new Range();
      range.setStart(node, index);
      range.setEnd(node, index + word.length);
      if (range.getClientRects().length > 1 || range.getBoundingClientRect().right > innerWidth)
        words.push(word);
    }
  }
  return words;
}

async function checkLayouts(page: Page, name: string): Promise<void> {
  assert.doesNotMatch(await readText(page, "body"), /[a-z]Error|undefined|NaN|null|JSON/);
  for (const viewport of [PHONE, DESKTOP]) {
    await page.setViewport(viewport);
    const hasResized = () =>
      document.querySelector("svg line")?.getAttribute("x2") ===
      String((document.querySelector("svg")?.clientWidth ?? 0) - 2);
    await page.waitForFunction(hasResized);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory)
      await page.screenshot({ path: `${directory}/${name}-${viewport.width}.png`, fullPage: true });
    assert.deepEqual(await page.evaluate(listBrokenWords), []);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
  }
}

test("the page shows keys, validators, past epochs and changes", TEST_OPTIONS, async (context) => {
  const devnet = await startDevnet(context, "--epoch-seconds 2 --rate 50");
  const [{ api_url: targetUrl, account, owner_key: ownerKey }] = devnet.nodes;
  const page = await openPage(context, { targetUrl, editResponse: omitHostWarnings });
  const stake = Number(await runCommand(devnet, "status --field total_stake")) / 4;
  const change = `validator set-stake --owner-key ${ownerKey} --stake ${Math.floor(stake) + 7}`;
  const epoch = Number(await runCommand(devnet, `${change} --field effective_epoch`));
  await runCommand(devnet, `wait --epoch ${epoch + 7}`);
  await waitForText(page, "#readiness", "Ready");
  await waitForText(page, "#epoch", "Present", ...devnet.nodes.map((node) => node.peer_address));
  await checkLayouts(page, "ready");

  await page.type("#epoch-number", `${epoch}\n`);
  const response = await fetch(`${targetUrl}/v1/epochs/${epoch}`);
  const { group_key: groupKey } = (await response.json()) as { group_key: string };
  await waitForText(page, "#epoch", groupKey, ...devnet.nodes.map((member) => member.account));
  await waitForText(page, "#changes", account, `→ ${(Math.floor(stake) + 7).toLocaleString("en")}`);

  await waitForText(page, "#changes", `to epoch ${epoch}.`, "Show the latest changes");
  await waitForText(page, "#participation", "Used", ...devnet.nodes.map((node) => node.account));
  const latestEpoch = Number(await runCommand(devnet, "status --field local_epoch"));
  await waitForText(page, "#timeline", `Epoch ${latestEpoch + 1}`);

  await page
    .browserContext()
    .setPermission("*", { permission: { name: "clipboard-read" }, state: "granted" });
  await page.click("#role .copy");
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), account);

  await page.goto(`${new URL(page.url()).origin}/#epoch=999999`);
  await waitForText(page, "#epoch", "it has not started on this node");
});

test("the page lists every change of its epochs", TEST_OPTIONS, async (context) => {
  const { nodes } = await startDevnet(context, "--epoch-seconds 3 --rate 0", 2);
  const page = await openPage(context, { targetUrl: nodes[0].api_url });
  await waitUntil(
    "the page lists 16 changes",
    async () => (await page.$$("#changes tbody tr")).length > 15,
  );
  await waitForText(page, "#changes", "Join", "Leave");
  await checkLayouts(page, "changes");
});

test("the page shows who has not upgraded", TEST_OPTIONS, async (context) => {
  const { nodes } = await startDevnet(context, "--epoch-seconds 600 --rate 0");
  const [{ api_url: targetUrl, account, peer_address: address }] = nodes;
  const upgrade = {
    version: 9,
    release: "0.9.0",
    stage: "announced",
    upgraded_stake: "900",
    required_stake: "1000",
    total_stake: "1200",
    outdated_validators: [{ account, stake: "300", address }],
  };
  const editResponse: Gateway["editResponse"] = (path, body) => {
    if (path.split("?")[0] === "/v1/status") Object.assign(body.protocol as object, { upgrade });
  };
  const page = await openPage(context, { targetUrl, editResponse });
  await waitForText(page, "#upgrade", "version 9", "75.0%", "8.3% more", account, address);
  await checkLayouts(page, "upgrade");
  Object.assign(upgrade, { stage: "confirmed", upgraded_stake: "1200", outdated_validators: [] });
  await waitForText(page, "#upgrade", "the next epoch has the version");
});

test("the page names the validators that stop the chain", TEST_OPTIONS, async (context) => {
  const { nodes } = await startDevnet(context, "--epoch-seconds 600 --rate 200");
  const page = await openPage(context, {
    targetUrl: nodes[0].api_url,
    editResponse: omitHostWarnings,
  });
  const readLatencyPath = () => page.$eval("path.active", (path) => path.getAttribute("d") ?? "");
  await waitForText(page, "#gate", "In ");
  await waitUntil("the chart has a line", async () => (await readLatencyPath()).includes("L"));

  const pausedNodes = nodes.slice(1, 3);
  for (const { pid } of pausedNodes) process.kill(pid, "SIGSTOP");
  try {
    await waitForText(page, "#readiness", "Chain stopped");
    // The names and the key must not depend on what the page read before the stop.
    await page.reload();
    await waitForText(page, "#warnings", "The chain has been stopped for", "2 validators");
    await waitForText(
      page,
      "#missing",
      ...pausedNodes.flatMap((node) => [node.account, node.peer_address]),
    );
    await waitForText(page, "#epoch", "Group key", "Unreachable");
    await waitForText(page, "#changes", "Cannot read the upcoming changes");
    assert.doesNotMatch(await readText(page, "#missing"), new RegExp(nodes[3].account));
    assert.doesNotMatch(await readText(page, "#gate"), /In \d/);
    assert.doesNotMatch(await readText(page, "#changes"), /None/);
    assert.ok(await page.$("rect.late"), "the latency chart does not mark the outage");
    await checkLayouts(page, "stopped");
  } finally {
    for (const { pid } of pausedNodes) process.kill(pid, "SIGCONT");
  }
  await waitForText(page, "#readiness", "Ready");
  await waitUntil("the chart has a second line", async () =>
    /M.*M.*L/.test(await readLatencyPath()),
  );
  await page.reload();
  await waitForText(page, "#timeline", "stopped for");
  await waitForText(page, "#participation", "The chain stopped for");
  assert.ok(await page.$("rect.late"), "the latency chart does not mark the past outage");
  await checkLayouts(page, "resumed");
});

test("the page names the validators that delay a handoff", TEST_OPTIONS, async (context) => {
  const devnet = await startDevnet(context, "--epoch-seconds 10 --rate 50");
  const page = await openPage(context, { targetUrl: devnet.nodes[0].api_url });
  const chainName = await runCommand(devnet, "status --field chain_name");
  const rotatedNodes = devnet.nodes.slice(1, 3);
  const [name, contact] = ["<b>North</b>", "ops@north.example"];
  // Two validators rotate to keys that no running node has.
  for (const { account, owner_key: ownerKey } of rotatedNodes) {
    const [config, keys] = [`--config ${account}/config.toml`, `${account}/keys.json`];
    for (const command of [
      `config init ${config}`,
      `keys generate ${config}`,
      `keys prove ${config} --chain-name ${chainName} --account ${account} --output ${keys}`,
      `validator set-metadata --owner-key ${ownerKey} --name ${name} --contact ${contact}`,
      `validator rotate-keys --owner-key ${ownerKey} --keys ${keys} --skip-reachability-check`,
    ])
      await runCommand(devnet, command);
  }
  await waitForText(page, "#readiness", "Handoff late");
  for (const selector of ["#missing", "#epoch"]) await waitForText(page, selector, name, contact);
  await waitForText(
    page,
    "#missing",
    "the handoff waits for",
    ...rotatedNodes.map((member) => member.account),
  );
  await waitForText(page, "#timeline", "handoff late");
  assert.equal(await page.$("#readiness .success, #gate .success, #gate .key_committed"), null);
  await checkLayouts(page, "late");
});

test("the page marks old data, and never mixes two chains", TEST_OPTIONS, async (context) => {
  const first = await startDevnet(context, "--epoch-seconds 1 --rate 0");
  await runCommand(first, "wait --epoch 3");
  const gateway: Gateway = { targetUrl: first.nodes[0].api_url, failingPaths: /v1\/epochs/ };
  const page = await openPage(context, gateway);
  await waitForText(page, "#changes", "Cannot read epoch", "HTTP status 502");
  assert.doesNotMatch(await readText(page, "#changes"), /None/);
  delete gateway.failingPaths;
  await waitForText(page, "#changes", "None since");

  gateway.failingPaths = /./;
  await waitForText(page, "#warnings", "Cannot read the status", "The data below is");
  assert.equal(await readText(page, "#readiness"), "Unreachable");
  assert.ok(await page.$("main.old"), "the old data is not marked");
  assert.equal(await page.$eval("main.old", (main) => getComputedStyle(main).opacity), "1");
  assert.doesNotMatch(await readText(page, "#figures"), /Just now/);
  assert.doesNotMatch(await readText(page, "#gate"), /In \d|No new blocks/);
  await checkLayouts(page, "unreachable");

  const second = await startDevnet(context, "--epoch-seconds 600 --rate 0");
  gateway.targetUrl = second.nodes[0].api_url;
  delete gateway.failingPaths;
  await waitForText(page, "#epoch", second.nodes[1].account);
  assert.doesNotMatch(await readText(page, "#timeline"), /Epoch [1-9]|handoff in/);
  assert.doesNotMatch(await readText(page, "body"), new RegExp(first.nodes[1].account));

  process.kill(second.nodes[0].pid, "SIGKILL");
  await waitForText(page, "#warnings", "the node does not respond", "The data below is");
});

test("the epoch links keep their position and the focus", TEST_OPTIONS, async (context) => {
  const devnet = await startDevnet(context, "--epoch-seconds 1 --rate 0");
  await runCommand(devnet, "wait --epoch 7");
  // A constant local epoch keeps the sections above the links constant.
  let status: object | undefined;
  const page = await openPage(context, {
    targetUrl: devnet.nodes[0].api_url,
    editResponse: (path, body) => {
      if (path === "/v1/status") Object.assign(body, (status ??= { ...body, local_epoch: 6 }));
    },
  });
  const listPositions = () =>
    page.$$eval("#epoch-links a", (links) =>
      links.map((link) => [
        link.textContent,
        link.getBoundingClientRect().x,
        link.getBoundingClientRect().y,
      ]),
    );
  for (const viewport of [DESKTOP, PHONE]) {
    await page.setViewport(viewport);
    await waitForText(page, "#epoch-title", "Epoch 6");
    await page.focus("#epoch-links a");
    const expected = await listPositions();
    for (let epoch = 5; epoch >= 0; epoch--) {
      await page.keyboard.press("Enter");
      await waitForText(page, "#epoch-title", `Epoch ${epoch} (ended)`);
      assert.deepEqual(await listPositions(), expected);
      assert.equal(await page.evaluate(() => document.activeElement?.textContent), "Previous");
      assert.doesNotMatch(await readText(page, "#changes"), /None since/);
    }
    await page.click("#epoch-links a:last-child");
  }
});

test("the page shows the step at which a handoff is stuck", TEST_OPTIONS, async (context) => {
  const { nodes } = await startDevnet(context, "--epoch-seconds 600 --rate 0");
  const gateway: Gateway = { targetUrl: nodes[0].api_url };
  const page = await openPage(context, gateway);
  const steps = [
    ["Dealings", "frozen", "dealer_stake_received", "dealer_stake_required"],
    ["Attestations", "frozen", "attested_stake", "attested_stake_required"],
    ["Readiness", "frozen", "ready_stake", "ready_stake_required"],
    ["Endorsement", "key_committed", "endorsed_weight", "endorsed_weight_required"],
  ] as const;
  for (const [stuckIndex, [name, phase]] of steps.entries()) {
    const dkg: Record<string, unknown> = { phase };
    steps.forEach(([, , actual, required], index) => {
      dkg[required] = 7;
      dkg[actual] = index < stuckIndex ? 7 : Number(index === stuckIndex);
    });
    const lateHandoff = { delay_ms: 20_000, total_stake: "10", missing_validators: [] };
    gateway.editResponse = (path, body) => {
      if (path === "/v1/status") Object.assign(body, { phase, dkg, late_handoff: lateHandoff });
    };
    await waitForText(page, `#gate .step:nth-child(${stuckIndex + 2})`, name, "1 of 7");
    assert.equal((await readText(page, "#gate")).match(/Done/g)?.length, stuckIndex + 1);
    await waitForText(page, "#readiness", "Handoff late");
    await checkLayouts(page, `stuck-${name.toLowerCase()}`);
  }
});

test("the page says which history the node lacks", TEST_OPTIONS, async (context) => {
  const devnet = await startDevnet(context, "--epoch-seconds 1 --rate 0");
  await runCommand(devnet, "wait --epoch 2");
  const page = await openPage(context, {
    targetUrl: devnet.nodes[0].api_url,
    editResponse: (path, body) => {
      if (path === "/v1/status") body.oldest_position = 1_000_000;
      else if (path.endsWith("/participation")) body.has_all_blocks = false;
      else if (path.startsWith("/v1/epochs/"))
        Object.assign(body, { code: "history_unavailable", message: "it awaits the backfill" });
    },
  });
  await waitForText(page, "footer", "Its log begins at position 1,000,000.");
  await waitForText(page, "#timeline", "Cannot be read");
  await waitForText(page, "#changes", "it awaits the backfill");
  await waitForText(page, "#participation", "This node has counted only");
  assert.doesNotMatch(await readText(page, "#changes"), /None/);
  await checkLayouts(page, "pruned");
});

test(
  "the page lists 150 validators, and says that its tables scroll",
  TEST_OPTIONS,
  async (context) => {
    const { nodes } = await startDevnet(context, "--epoch-seconds 600 --rate 0");
    const accounts = Array.from({ length: 150 }, (_, index) => String(index).padEnd(64, "f"));
    const page = await openPage(context, {
      targetUrl: nodes[0].api_url,
      editResponse: (_, body) => {
        const set = (body.pending ?? body) as { validators?: object[] };
        const template = set.validators?.[0];
        if (template)
          set.validators = accounts.map((account, index) => ({
            ...template,
            account,
            vote_fraction: index === 149 ? 0.25 : 1,
          }));
        if (body.conflicts) body.conflicts = [{ account: accounts[7] }];
      },
    });
    for (const selector of ["#epoch", "#participation"])
      await waitForText(page, selector, "Scroll the table to see all 150 rows.", ...accounts);
    await waitForText(page, "#participation tbody tr", "149f", "25.0%");
    await waitForText(page, "#participation .failure", "7f", "signed conflicting votes");
    await checkLayouts(page, "large");
  },
);
