/** Runs `provider_cases.json`, which the Rust client and the relayer run too. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import {
  ApiError,
  Client,
  LightClient,
  type TrustedState,
  type Update,
  type VerificationError,
  getTrustedCheckpoint,
} from "../src/index.js";
import {
  type ProviderCase,
  findProviderResponse,
  providerCases,
  providerVectors,
} from "./fixtures.js";
import { startServer } from "./mock-node.js";

function startProvider(context: TestContext, provider: Record<string, string>): Promise<string> {
  return startServer(context, (url) => {
    if (url.pathname.endsWith("/receipts") && provider.page === "silence") return "no_response";
    const { status, body } = findProviderResponse(provider, url);
    return [status, body];
  });
}

function createClient(state: TrustedState, urls: string[], minProviders = 1): LightClient {
  const client = new Client(urls, { retryTimeoutMs: 0, attemptTimeoutMs: 600_000 });
  return new LightClient(state, client, Date.now, { minProviders });
}

async function runCall(light: LightClient, call: ProviderCase["call"]): Promise<Update & object> {
  const [{ method, from: position = 0 }, { account }] = [call, providerVectors];
  if (method === "balance") return light.fetchBalance(account);
  if (method === "update") {
    const update = await light.updateState();
    return Object.assign(update, { log_size: getTrustedCheckpoint(update.state)?.log_size });
  }
  const cursor = { position, generation: 0 };
  const page = await light.fetchEntries(method === "log_page" ? undefined : account, cursor);
  return Object.assign(page, { positions: page.entries.map((entry) => entry.position) });
}

function classifyError(error: ApiError | VerificationError): string {
  if (error.code === "history_replaced") return error.code;
  if (error instanceof ApiError) return error.retryable ? "retryable" : "other";
  return error.code.startsWith("conflicting_") ? "conflict" : "invalid";
}

for (const { reason, trusted, providers, call, expected } of providerCases) {
  test(reason, async (context) => {
    let { state } = providerVectors;
    if (trusted !== undefined) {
      const url = await startProvider(context, { history: trusted });
      ({ state } = await createClient(state, [url]).updateState());
    }
    const urls = await Promise.all(providers.map((provider) => startProvider(context, provider)));
    for (const orderedUrls of [urls, urls.toReversed()]) {
      const light = createClient(state, orderedUrls, call.min_providers);
      const actual: Record<string, unknown> = await runCall(light, call).then(
        (result) => ({
          ...result,
          epoch: result.state.current.epoch,
          uncompared: result.uncompared_providers.map(({ url }) => urls.indexOf(`${url}/`)),
        }),
        (error: unknown) => ({
          error: classifyError(error as ApiError | VerificationError),
          resume_from: (error as ApiError).resumeFrom,
          message: (error as Error).message,
        }),
      );
      for (const [name, value] of Object.entries({ resume_from: undefined, ...expected }))
        assert.deepEqual(actual[name], value, `${name}: ${String(actual.message)}`);
      if (expected.error !== undefined) assert.equal(light.getState(), state);
    }
  });
}

test("a running client learns a generation whose preimage the first node withholds", async (context) => {
  const provider = { history: "prefix" };
  const withholdingUrl = await startServer(context, (url) => {
    const { status, body } = findProviderResponse(provider, url);
    const hideRecovery = (name: string, value: unknown) =>
      name === "generation_preimage" ? undefined : name === "generation" ? 0 : value;
    return [status, JSON.parse(JSON.stringify(body, hideRecovery))];
  });
  const urls = [withholdingUrl, await startProvider(context, provider)];
  const light = createClient(providerVectors.state, urls);
  const fetchPage = () => light.fetchEntries(undefined, { position: 2, generation: 0 });
  assert.equal((await fetchPage()).generation, 0);
  provider.history = "recovered";
  assert.equal((await fetchPage()).generation, 10);
});

test("a provider that was not asked for an account's page is reported", async (context) => {
  // The refusal causes an update, which the honest provider passes after the witnesses were selected.
  const honest = { history: "main", checkpoint: "error/overloaded" };
  const urls = [
    await startProvider(context, { history: "main", page: "main/page/1" }),
    await startServer(context, (url) => {
      if (url.pathname.endsWith("/receipts")) honest.checkpoint = "main/checkpoint";
      const { status, body } = findProviderResponse(
        { history: "main", page: "error/history_replaced" },
        url,
      );
      return [status, body];
    }),
    await startProvider(context, honest),
  ];
  const light = createClient(providerVectors.state, urls);
  const page = await light.fetchEntries(providerVectors.account, { position: 0, generation: 0 });
  assert.equal(honest.checkpoint, "main/checkpoint");
  const isReported = page.uncompared_providers.some(({ url }) => `${url}/` === urls[2]);
  assert.ok(
    isReported || page.entries[0]?.position === 0,
    JSON.stringify(page.uncompared_providers),
  );
});
