/**
 * Sends one transaction at a time through one provider, with the account's first unconfirmed nonce.
 * A stuck transaction, even one of an earlier process, is therefore replaced.
 *
 * The nonce is read at the block of the simulation. The senders of all providers thus give the same
 * call the same nonce, and only one of their transactions is paid for.
 */

import { type ContractCall, encodeCall } from "@handoff/contracts";
import type { FeeValuesEIP1559, LocalAccount } from "viem";

import type { ContractView } from "./contract.js";
import { describeError, logEvent } from "./log.js";

/** EVM nodes accept a replacement only if both fees rise by 10%. */
const MIN_REPLACEMENT_FEE_PERCENT = 110n;
const REPLACEMENT_FEE_PERCENT = 125n;
/** An update stays below the fee limit, so that a report can replace it. */
const MAX_UPDATE_FEE_PERCENT = 90n;
/** While a pending transaction may be at the fee limit, refusals raise the tip only to this share of it. */
const MAX_ESCALATED_TIP_PERCENT = 10n;
/** A raised offer leaves the rest of the balance for a rollup's data fee. */
const MAX_BALANCE_PERCENT = 90n;
const GAS_MARGIN_PERCENT = 120n;
/** EVM nodes have no error code for a nonce that another transaction has taken. */
const NONCE_CONFLICT_PATTERN =
  /replacement.*(underpriced|too low)|already (known|imported)|nonce too low/i;

export type CallKind = "update" | "report";

interface Attempt {
  kind: CallKind;
  nonce: number;
  startTimeMs: number;
  blockNumber: bigint;
  fees: FeeValuesEIP1559;
  /** If it is false, the pending transaction has other fees, which are unknown. */
  isAccepted: boolean;
}

const selectMin = (first: bigint, second: bigint) => (first < second ? first : second);
const selectMax = (first: bigint, second: bigint) => (first > second ? first : second);

export class Sender {
  #attempt: Attempt | undefined;
  /** An offer that failed with an unknown error: an outage, or a refused replacement. */
  #failedAttempt: Attempt | undefined;

  constructor(
    private readonly account: LocalAccount,
    private readonly maxFeeWei: bigint,
    private readonly replacementTimeoutMs: number,
  ) {}

  /**
   * Does nothing while a recent transaction is pending, unless a report would replace an update.
   * Without `raisesFeesAfterError`, every error of the provider throws and affects no later offer.
   */
  async sendCall(
    { rpc, address, blockNumber }: ContractView,
    call: ContractCall,
    kind: CallKind,
    { raisesFeesAfterError = true } = {},
  ): Promise<void> {
    const request = { account: this.account.address, to: address, data: encodeCall(call) };
    const [nonce, pendingNonce, marketFees, gasEstimate, chainId, block, balanceWei] =
      await Promise.all([
        rpc.getTransactionCount({ address: request.account, blockNumber }),
        rpc.getTransactionCount({ address: request.account, blockTag: "pending" }),
        rpc.estimateFeesPerGas(),
        // An estimate on the pending state omits the work of the transaction that this one replaces.
        rpc.estimateGas({ ...request, blockNumber }),
        rpc.getChainId(),
        rpc.getBlock({ blockNumber }),
        rpc.getBalance({ address: request.account, blockNumber }),
      ]);
    const gas = selectMin((gasEstimate * GAS_MARGIN_PERCENT) / 100n, block.gasLimit);
    const affordableFeeWei = (balanceWei * MAX_BALANCE_PERCENT) / 100n / gas;
    const selectFees = (attempt?: Attempt) =>
      this.#selectFees(kind, marketFees, block, affordableFeeWei, attempt);
    const startTimeMs = performance.now();
    const context = { nonce, startTimeMs, blockNumber };
    if (this.#attempt?.nonce !== nonce) {
      this.#attempt =
        pendingNonce > nonce
          ? { kind: "update", ...context, fees: marketFees, isAccepted: false }
          : undefined;
    }
    const previous = this.#attempt;
    const isUrgent = kind === "report" && previous?.kind === "update";
    if (previous && !isUrgent && startTimeMs - previous.startTimeMs < this.replacementTimeoutMs)
      return;

    /** Returns false if another transaction has the nonce. */
    const sendTransaction = async (event: string, nonce: number, fees: FeeValuesEIP1559) => {
      const serializedTransaction = await this.account.signTransaction({
        to: address,
        data: request.data,
        chainId,
        nonce,
        gas,
        ...fees,
      });
      const fields = {
        provider: rpc.name,
        call: call.functionName,
        nonce,
        max_fee_wei: String(fees.maxFeePerGas),
      };
      try {
        logEvent(event, {
          ...fields,
          hash: await rpc.sendRawTransaction({ serializedTransaction }),
        });
        return true;
      } catch (error) {
        if (!NONCE_CONFLICT_PATTERN.test(describeError(error))) throw error;
        logEvent("nonce_in_use", fields);
        return false;
      }
    };
    let fees = selectFees(previous);
    const isAccepted = await sendTransaction(previous ? "replaced" : "sent", nonce, fees).catch(
      (error: unknown) => {
        if (!raisesFeesAfterError || /insufficient ?funds/i.test(describeError(error))) throw error;
        // Each step repeats the normal offer first, so an outage does not raise it. The error may
        // also be a refused replacement, so a second offer follows, which rises after each timeout.
        const failed = this.#failedAttempt;
        if (failed?.nonce !== nonce) {
          // A transaction that may hold the nonce counts as an update, unless its kind is known.
          const pendingKind = previous?.kind ?? "update";
          this.#failedAttempt = { kind: pendingKind, ...context, fees, isAccepted: false };
          throw error;
        }
        const maxTip = selectMax(
          fees.maxPriorityFeePerGas,
          (affordableFeeWei * MAX_ESCALATED_TIP_PERCENT) / 100n,
        );
        fees = selectFees(failed);
        fees.maxPriorityFeePerGas = selectMin(fees.maxPriorityFeePerGas, maxTip);
        if (startTimeMs - failed.startTimeMs >= this.replacementTimeoutMs)
          this.#failedAttempt = { ...failed, startTimeMs, fees };
        return sendTransaction("replaced", nonce, fees);
      },
    );
    this.#failedAttempt = undefined;
    if (!isAccepted && kind === "report") {
      // The pending nonce did not count the other transaction. The next step replaces it.
      if (previous === undefined) {
        this.#attempt = { kind: "update", ...context, fees, isAccepted };
        return;
      }
      await sendTransaction("sent", nonce + 1, selectFees());
    }
    // The pending transaction's fees may be unknown, so a refused replacement also raises the next offer.
    this.#attempt = { kind, ...context, fees, isAccepted };
  }

  #selectFees(
    kind: CallKind,
    market: FeeValuesEIP1559,
    block: { number: bigint; baseFeePerGas: bigint | null },
    affordableFeeWei: bigint,
    previous?: Attempt,
  ): FeeValuesEIP1559 {
    const limitPercent = kind === "report" ? 100n : MAX_UPDATE_FEE_PERCENT;
    // The balance never lowers an offer below the market's, so the provider reports the lack of funds.
    const limit = selectMin(
      (this.maxFeeWei * limitPercent) / 100n,
      selectMax((affordableFeeWei * limitPercent) / 100n, market.maxFeePerGas),
    );
    const applyLimit = (maxFee: bigint, tip: bigint) => ({
      maxFeePerGas: selectMin(maxFee, limit),
      maxPriorityFeePerGas: selectMin(tip, limit),
    });
    if (previous === undefined) return applyLimit(market.maxFeePerGas, market.maxPriorityFeePerGas);
    const raiseFee = (name: "maxFeePerGas" | "maxPriorityFeePerGas") =>
      selectMax((previous.fees[name] * REPLACEMENT_FEE_PERCENT) / 100n + 1n, market[name]);
    const tip = raiseFee("maxPriorityFeePerGas");
    // A report must outbid unknown fees at once. Only the base fee and the tip are paid.
    if (kind === "report" && previous.kind === "update")
      return applyLimit(limit, selectMax(tip, 2n * market.maxPriorityFeePerGas));
    if (previous.fees.maxFeePerGas * MIN_REPLACEMENT_FEE_PERCENT > limit * 100n) {
      // No tip replaces a transaction at the limit, and the offer matters only if the pool has dropped
      // the nonce. A transaction with unknown fees may need only a higher tip, and it does if a new
      // block omits it although one at the limit could be mined.
      const isOmitted = block.number > previous.blockNumber && (block.baseFeePerGas ?? 0n) < limit;
      const maxUnknownTip = isOmitted
        ? limit
        : selectMax((limit * MAX_ESCALATED_TIP_PERCENT) / 100n, previous.fees.maxPriorityFeePerGas);
      const maxTip = previous.isAccepted ? 0n : maxUnknownTip;
      return applyLimit(limit, selectMax(market.maxPriorityFeePerGas, selectMin(tip, maxTip)));
    }
    return applyLimit(raiseFee("maxFeePerGas"), tip);
  }
}
