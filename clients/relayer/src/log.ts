/** The log, which is one line of JSON for each event, and the errors that end the program. */

import { BaseError } from "viem";

export const EXIT_USAGE = 2;
/** As for `handoff`: trust has expired, or two proofs conflict. */
export const EXIT_VERIFICATION_FAILED = 7;

/** This error ends the program, unless another RPC provider still works. */
export class FatalError extends Error {
  constructor(
    readonly exitCode: number,
    message: string,
  ) {
    super(message);
  }
}

export function logEvent(event: string, fields: Record<string, unknown>): void {
  console.log(JSON.stringify({ time: new Date().toISOString(), event, ...fields }));
}

/** The full message of a viem error quotes the RPC URL, whose path is often an access key. */
export function describeError(error: unknown): string {
  if (error instanceof BaseError) return [error.shortMessage, error.details].join(" ").trim();
  return error instanceof Error ? error.message : String(error);
}

export function logFailure(provider: string, error: unknown): void {
  logEvent("provider_failed", { provider, error: describeError(error) });
}

/** Runs `operation` on all providers at once, and logs and leaves out those that fail. */
export async function collectResults<P, T>(
  providers: P[],
  getName: (provider: P) => string,
  operation: (provider: P) => Promise<T | undefined>,
): Promise<T[]> {
  const results: T[][] = await Promise.all(
    providers.map(async (provider) => {
      try {
        const result = await operation(provider);
        return result === undefined ? [] : [result];
      } catch (error) {
        logFailure(getName(provider), error);
        return [];
      }
    }),
  );
  return results.flat();
}
