/** The vectors' chain as the contract sees it. */

import assert from "node:assert/strict";

import { type TrustedEpoch, describeEpoch } from "@handoff/client";

import { NOW_MS, getHandoff, lightClientVectors } from "@handoff/client/test-vectors";
import { type ContractCall, buildHandoffsCall, buildTrustAnchor } from "../relayer/calldata.js";
import { compileContract } from "../tools/compiler.js";
import { DeployedContract } from "../tools/evm.js";

export * from "@handoff/client/test-vectors";

export const MAX_HANDOFF_GAS = 242_000;
export const artifact = compileContract();

export function deployLightClient(
  state = lightClientVectors.initial_state,
): Promise<DeployedContract> {
  return DeployedContract.deploy(artifact, [buildTrustAnchor(state)]);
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
