/** Reads the contract through one RPC provider. */

import { type ContractCall, type EncodedMessage, RELAYER_ABI } from "@handoff/contracts";
import {
  type Abi,
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  type Hex,
  type PublicClient,
  decodeFunctionData,
  zeroHash,
} from "viem";

export interface AcceptedHandoff {
  epoch: number;
  statementHash: string;
  transactionHash: Hex;
  blockNumber: bigint;
}

/** The fields of a checkpoint that the contract stores. */
export interface CheckpointSummary {
  epoch: number;
  height: number;
  log_size: number;
  log_root: string;
  /** The Keccak-256 hash of the signed message. */
  messageHash: Hex;
}

/** The contract at one block, so that a competing relayer cannot change it between two reads. */
export class ContractView {
  /** A simulation has reverted with `FutureTimestamp`, which follows the signature check. */
  hasRefusedTimestamp = false;
  /** `readState` has succeeded, so the provider has this block. */
  hasReadState = false;

  constructor(
    readonly rpc: PublicClient,
    readonly address: Address,
    readonly blockNumber: bigint,
  ) {}

  async readState(): Promise<{
    chainId: string;
    trustingPeriodMs: number;
    latestEpoch: number;
    trustedAtMs: number;
  }> {
    const contract = { abi: RELAYER_ABI, address: this.address, blockNumber: this.blockNumber };
    const [chainId, trustingPeriodMs, [, latestEpoch, trustedAtMs]] = await Promise.all([
      this.rpc.readContract({ ...contract, functionName: "CHAIN_ID" }),
      this.rpc.readContract({ ...contract, functionName: "TRUSTING_PERIOD_MS" }),
      this.rpc.readContract({ ...contract, functionName: "progress" }),
    ]);
    this.hasReadState = true;
    return {
      chainId: chainId.slice(2),
      trustingPeriodMs: Number(trustingPeriodMs),
      latestEpoch: Number(latestEpoch),
      trustedAtMs: Number(trustedAtMs),
    };
  }

  /** Only a contract of kind `0.5.0` has this function. */
  async readCheckpointCount(): Promise<number> {
    const contract = { abi: RELAYER_ABI, address: this.address, blockNumber: this.blockNumber };
    return Number(await this.rpc.readContract({ ...contract, functionName: "getCheckpointCount" }));
  }

  /** Returns the accepted checkpoint with `checkpointNumber`, or else the highest one, if any. */
  async readCheckpoint(checkpointNumber?: number): Promise<CheckpointSummary | undefined> {
    const contract = { abi: RELAYER_ABI, address: this.address, blockNumber: this.blockNumber };
    const [epoch, height, logSize, logRoot, messageHash] = await (checkpointNumber === undefined
      ? this.rpc.readContract({ ...contract, functionName: "checkpoint" })
      : this.rpc.readContract({
          ...contract,
          functionName: "acceptedCheckpoints",
          args: [BigInt(checkpointNumber)],
        }));
    if (messageHash === zeroHash) return undefined;
    return {
      epoch: Number(epoch),
      height: Number(height),
      log_size: Number(logSize),
      log_root: logRoot.slice(2),
      messageHash,
    };
  }

  readCode(): Promise<Hex | undefined> {
    return this.rpc.getCode({ address: this.address, blockNumber: this.blockNumber });
  }

  /**
   * Simulates `call`, and returns the name of the contract's error if it reverts. Any other failure
   * throws, because a revert without data looks the same as an internal error of the provider.
   */
  async findRevert(call: ContractCall): Promise<string | undefined> {
    const { address, blockNumber } = this;
    try {
      const abi: Abi = RELAYER_ABI;
      await this.rpc.simulateContract({ abi, address, blockNumber, ...call });
      return undefined;
    } catch (error) {
      const cause =
        error instanceof BaseError &&
        error.walk((inner) => inner instanceof ContractFunctionRevertedError);
      if (!(cause instanceof ContractFunctionRevertedError && cause.data)) throw error;
      this.hasRefusedTimestamp ||= cause.data.errorName === "FutureTimestamp";
      return cause.data.errorName;
    }
  }

  /** Returns the handoffs that the blocks from `fromBlock` to `toBlock` accepted, oldest first. */
  async listAcceptedHandoffs(fromBlock: bigint, toBlock: bigint): Promise<AcceptedHandoff[]> {
    const logs = await this.rpc.getContractEvents({
      abi: RELAYER_ABI,
      address: this.address,
      eventName: "HandoffVerified",
      fromBlock,
      toBlock,
      strict: true,
    });
    return logs.map(({ args, transactionHash, blockNumber }) => ({
      epoch: Number(args.epoch),
      statementHash: args.statementHash.slice(2),
      transactionHash,
      blockNumber,
    }));
  }

  /** Returns the arguments of a direct call to `verifyHandoffs`, and throws for any other call. */
  async fetchRelayedHandoffs(hash: Hex): Promise<readonly EncodedMessage[]> {
    const { input } = await this.rpc.getTransaction({ hash });
    const call = decodeFunctionData({ abi: RELAYER_ABI, data: input });
    if (call.functionName === "verifyHandoffs") return call.args[0];
    throw new Error(`transaction ${hash} calls ${call.functionName}, expected verifyHandoffs`);
  }
}
