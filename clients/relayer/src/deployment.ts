/**
 * Deploys a contract. The transaction is signed before it is sent, so its hash and the contract's
 * address are known whatever the provider does afterwards.
 */

import { setTimeout } from "node:timers/promises";

import {
  type Hex,
  type LocalAccount,
  type PublicClient,
  type ReplacementReturnType,
  type TransactionSerializable,
  getContractAddress,
  keccak256,
} from "viem";

const RECEIPT_TIMEOUT_MS = 180_000;
/** After a failed send, the provider has this long to show that it received the transaction. */
const LOOKUP_TIMEOUT_MS = 10_000;

async function retryRequest<T>(
  rpc: PublicClient,
  timeoutMs: number,
  request: (remainingMs: number) => Promise<T>,
): Promise<T> {
  const deadlineMs = performance.now() + timeoutMs;
  for (;;) {
    try {
      return await request(Math.max(deadlineMs - performance.now(), 1));
    } catch (error) {
      if (performance.now() >= deadlineMs) throw error;
    }
    await setTimeout(rpc.pollingInterval);
  }
}

/** Returns the address of the contract that `data` creates, once the transaction is mined. */
export async function deployContract(
  rpc: PublicClient,
  account: LocalAccount,
  data: Hex,
): Promise<string> {
  const request = await rpc.prepareTransactionRequest({ account, chain: null, data });
  const serializedTransaction = await account.signTransaction(request as TransactionSerializable);
  const hash = keccak256(serializedTransaction);
  const nonce = BigInt(request.nonce);
  const address = getContractAddress({ from: account.address, nonce }).toLowerCase();
  console.error(`if transaction ${hash} succeeds, the contract's address is ${address}`);
  try {
    await rpc.sendRawTransaction({ serializedTransaction });
  } catch (error) {
    await retryRequest(rpc, LOOKUP_TIMEOUT_MS, () => rpc.getTransaction({ hash })).catch(() => {
      throw error;
    });
  }
  // A replacement creates the same contract only if it differs in nothing but its fees.
  const acceptedHashes = [hash];
  const onReplaced = ({ reason, transaction }: ReplacementReturnType) => {
    if (reason === "repriced") acceptedHashes.push(transaction.hash);
  };
  const { status, transactionHash } = await retryRequest(rpc, RECEIPT_TIMEOUT_MS, (timeout) =>
    rpc.waitForTransactionReceipt({ hash, timeout, onReplaced }),
  );
  if (status !== "success" || !acceptedHashes.includes(transactionHash))
    throw new Error(`the deployment ${hash} reverted or was replaced`);
  return address;
}
