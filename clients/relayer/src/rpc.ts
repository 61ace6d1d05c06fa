/** The client of one EVM provider. */

import { setTimeout } from "node:timers/promises";

import {
  type EIP1193RequestFn,
  type PublicClient,
  type Transport,
  createPublicClient,
  http,
} from "viem";

import { describeError } from "./log.js";

export const REQUEST_TIMEOUT_MS = 10_000;
const MIN_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 1000;
/** Some providers report a rate limit with HTTP status 200, and there is no error code for it. */
const RATE_LIMIT_PATTERN = /rate.?limit|too many requests|per second/i;

/**
 * Repeats a request that a rate limit refuses, for up to `REQUEST_TIMEOUT_MS`. Every step makes the
 * same burst of requests, so the next step would be refused at the same one.
 */
async function sendRequest(
  url: string,
  request: { method: string; params?: unknown },
): Promise<unknown> {
  const deadlineMs = performance.now() + REQUEST_TIMEOUT_MS;
  for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
    let status: number | undefined;
    const onFetchResponse = (response: Response) => {
      status = response.status;
    };
    const transport = http(url, { timeout: REQUEST_TIMEOUT_MS, retryCount: 0, onFetchResponse });
    try {
      return await transport({}).request(request);
    } catch (error) {
      const isRateLimited = status === 429 || RATE_LIMIT_PATTERN.test(describeError(error));
      if (!isRateLimited || performance.now() + backoffMs >= deadlineMs) throw error;
    }
    await setTimeout(backoffMs);
  }
}

export function createRpc(url: string): PublicClient {
  if (!/^https?:\/\//.test(url) || !URL.canParse(url))
    throw new Error("--rpc must be an http or https URL");
  const request = sendRequest.bind(undefined, url) as EIP1193RequestFn;
  const transport: Transport = (config) => ({ ...http(url)(config), request });
  // Offchain lookups would let a provider make this process request any URL.
  return createPublicClient({
    name: new URL(url).host,
    transport,
    ccipRead: false,
    pollingInterval: 500,
  });
}
