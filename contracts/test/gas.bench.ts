/** Prints the gas of whole transactions on the chain of the test vectors. */

import {
  type ContractCall,
  buildAdvanceCall,
  buildHandoffsCall,
  buildTransferAtCall,
  buildTransferCall,
} from "../relayer/calldata.js";
import {
  NOW_MS,
  VECTOR_LOG,
  deployLightClient,
  getCheckpoint,
  getHandoff,
  getReceipt,
  getSigner,
} from "./fixtures.js";
import { proveConsistency } from "./merkle.js";

function buildHandoffs(firstEpoch: number, count = 1): ContractCall {
  const handoffs = Array.from({ length: count }, (_, index) =>
    getHandoff(`epoch_${firstEpoch + index}`),
  );
  return buildHandoffsCall(getSigner(firstEpoch - 1), handoffs);
}

/** Each case measures its last call. */
const receipt = getReceipt("transfer_epoch_2");
const prefix = { log_size: VECTOR_LOG.length, proof: receipt.proof };
const firstCheckpoint = buildAdvanceCall(getSigner(0), getCheckpoint("earlier"), []);
const laterCheckpoint = [
  firstCheckpoint,
  buildHandoffs(1, 2),
  buildAdvanceCall(getSigner(2), receipt.checkpoint, proveConsistency(5, VECTOR_LOG)),
];
const cases = {
  "first handoff": [buildHandoffs(1)],
  "later handoff": [buildHandoffs(1, 2), buildHandoffs(3)],
  "2 handoffs": [buildHandoffs(1, 2)],
  "3 handoffs": [buildHandoffs(1, 3)],
  "verified handoff": [buildHandoffs(1), buildHandoffs(1)],
  "first checkpoint": [firstCheckpoint],
  "later checkpoint": laterCheckpoint,
  verifyTransferAt: [...laterCheckpoint, buildTransferAtCall({ leaf: receipt.leaf, prefix })],
  verifyTransfer: [...laterCheckpoint, buildTransferCall(getSigner(2), receipt)],
};

console.log("deployment".padEnd(30), (await deployLightClient()).deploymentGas);
for (const [name, calls] of Object.entries(cases)) {
  const contract = await deployLightClient();
  let gasUsed = 0;
  for (const call of calls) ({ gasUsed } = await contract.sendCall(call, NOW_MS));
  console.log(name.padEnd(30), gasUsed);
}
