/** The vectors' chain as the contract sees it. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import { type TrustedEpoch, describeEpoch } from "@handoff/client";

import { NOW_MS, getHandoff, lightClientVectors, logVectors } from "@handoff/client/test-vectors";
import { type ContractCall, buildHandoffsCall, buildTrustAnchor } from "../relayer/calldata.js";
import { type Artifact, compileContract } from "../tools/compiler.js";
import { DeployedContract } from "../tools/evm.js";

export * from "@handoff/client/test-vectors";

export const MAX_HANDOFF_GAS = 240_000;
export const artifact = compileContract();

/** The leaves of the log that the vectors' checkpoints sign. */
export const VECTOR_LOG = logVectors.entries.map(({ leaf }) => leaf);

/** Returns the bytecode that `npm run artifact` printed in `release`, with the current ABI. */
export function readReleasedArtifact(release: "0.3.0" | "6d5550b" | "0.5.0"): Artifact {
  const path = new URL(`../../test/artifact-${release}.json`, import.meta.url);
  return { ...artifact, bytecode: (JSON.parse(readFileSync(path, "utf8")) as Artifact).bytecode };
}

/** The contracts that the relayer serves. */
export const SUPPORTED_ARTIFACTS = { current: artifact, "0.5.0": readReleasedArtifact("0.5.0") };

export function deployLightClient(
  state = lightClientVectors.initial_state,
  contractArtifact = artifact,
): Promise<DeployedContract> {
  return DeployedContract.deploy(contractArtifact, [buildTrustAnchor(state)]);
}

export function getSigner(epoch: number): TrustedEpoch {
  if (epoch === 0) return lightClientVectors.initial_state.current;
  return describeEpoch(getHandoff(`epoch_${epoch}`).message);
}

/** Deploys at genesis and relays the vectors' first handoff. */
export async function deployAtEpoch1(): Promise<DeployedContract> {
  const contract = await deployLightClient();
  await contract.sendCall(buildHandoffsCall(getSigner(0), [getHandoff("epoch_1")]), NOW_MS);
  return contract;
}

export async function readValue(
  contract: DeployedContract,
  functionName: string,
): Promise<unknown> {
  return (await contract.sendCall({ functionName, args: [] }, NOW_MS)).value;
}

export function assertRevert(
  contract: DeployedContract,
  call: ContractCall,
  errorName: string,
  nowMs = NOW_MS,
) {
  return assert.rejects(contract.sendCall(call, nowMs), { errorName });
}
