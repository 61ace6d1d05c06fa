// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Encoding, Malformed} from "./Encoding.sol";
import {Log, Transfer} from "./Log.sol";
import {ThresholdSignature} from "./ThresholdSignature.sol";

/// A started epoch that the deployer trusts: genesis, or a later one after trust has expired.
struct TrustAnchor {
    bytes32 chainId;
    uint64 trustingPeriodMs;
    uint64 trustedAtMs;
    uint64 epoch;
    bytes32 statementHash;
    bytes groupKey;
}

struct SignedHandoff {
    bytes message;
    /// The signature and the signing key, uncompressed: see ThresholdSignature.
    bytes points;
}

struct SignedCheckpoint {
    bytes message;
    bytes points;
    /// The hash of the statement that introduced the signing key, or the genesis hash.
    bytes32 statementHash;
}

/// @notice The verifier of docs/integrators/specification.md. It has no owner, and anyone may relay.
/// @dev Every root in `logRoots` is that of a prefix of the log of `checkpoint`, and entries verify
/// only against those roots. So all verified entries belong to one log. A handoff adds only a key:
/// the log size and root of its statement are never stored.
contract HandoffLightClient {
    using Encoding for bytes;

    struct Progress {
        /// The newest epoch known to have started. Keys before it are refused.
        uint64 currentEpoch;
        /// The newest epoch whose key is known: `currentEpoch` or the one after it.
        uint64 latestEpoch;
        /// The start of the trusting period: the newest verified timestamp.
        uint64 trustedAtMs;
        /// A conflict was reported. The flag shares the storage slot, so it costs no further read.
        bool isHalted;
    }

    struct Checkpoint {
        uint64 epoch;
        uint64 height;
        uint64 logSize;
        bytes32 logRoot;
        bytes32 messageHash;
    }

    uint256 private constant MAX_CLOCK_DRIFT_MS = 10 minutes * 1000;

    bytes32 public immutable CHAIN_ID;
    uint64 public immutable TRUSTING_PERIOD_MS;
    uint64 private immutable ANCHOR_EPOCH;
    uint64 private immutable ANCHOR_TRUSTED_AT_MS;

    Progress private storedProgress;
    /// The highest verified checkpoint. `messageHash` is zero until there is one.
    Checkpoint public checkpoint;
    /// The root of every verified checkpoint by its log size. Other sizes have the root zero.
    mapping(uint64 logSize => bytes32 logRoot) public logRoots;
    /// `commitToEpoch` of every accepted epoch, so that no number of handoffs enlarges a report.
    mapping(uint64 epoch => bytes32 commitment) private commitments;

    event HandoffVerified(uint64 epoch, bytes32 statementHash);
    /// Entries now verify against the log of `logSize` entries.
    event LogRootStored(uint64 logSize, bytes32 logRoot);
    /// The SHA-256 hashes of the two conflicting messages. The stored checkpoint's message is empty.
    event ConflictReported(bytes32 firstHash, bytes32 secondHash);

    error ConflictingCheckpoint();
    error ConflictingHandoff(uint64 epoch);
    /// Neither of the checkpoint's log and the stored log extends the other.
    error ConflictingLog();
    error EpochGap(uint64 expected, uint64 actual);
    error FutureTimestamp(uint64 timestampMs);
    /// A conflict was reported, and the contract accepts nothing any more.
    error Halted();
    /// One chain can contain both reported messages.
    error NoConflict();
    error RetiredKey(uint64 epoch, uint64 currentEpoch);
    error TrustExpired(uint256 expiredAtMs);
    error UnknownKey(uint64 epoch, uint64 latestEpoch);
    /// No verified checkpoint has this log size.
    error UnknownLogSize(uint64 logSize);
    error WrongChain(bytes32 expected, bytes32 actual);
    /// `previous_hash`, or the supplied key, is not that of the latest trusted epoch.
    error WrongPredecessor(uint64 epoch);
    /// The supplied key or statement hash is not that of the checkpoint's epoch.
    error WrongSigner(uint64 epoch);

    constructor(TrustAnchor memory anchor) {
        if (anchor.groupKey.length != 96) revert Malformed();
        CHAIN_ID = anchor.chainId;
        TRUSTING_PERIOD_MS = anchor.trustingPeriodMs;
        ANCHOR_EPOCH = anchor.epoch;
        ANCHOR_TRUSTED_AT_MS = anchor.trustedAtMs;
        commitments[anchor.epoch] = commitToEpoch(anchor.statementHash, anchor.groupKey);
        storedProgress = Progress(anchor.epoch, anchor.epoch, anchor.trustedAtMs, false);
    }

    function progress() external view returns (uint64 currentEpoch, uint64 latestEpoch, uint64 trustedAtMs) {
        return (storedProgress.currentEpoch, storedProgress.latestEpoch, storedProgress.trustedAtMs);
    }

    function isHalted() external view returns (bool) {
        return storedProgress.isHalted;
    }

    /// @notice Follows consecutive `handoffs`, oldest first, and skips those already verified.
    function verifyHandoffs(SignedHandoff[] calldata handoffs) external {
        Progress memory state = loadProgress();
        ThresholdSignature.Batch memory batch = ThresholdSignature.createBatch(handoffs.length);
        for (uint256 index = 0; index < handoffs.length; ++index) {
            appendHandoff(state, batch, handoffs[index]);
        }
        ThresholdSignature.verifyBatch(batch);
        checkTimestamp(state.trustedAtMs);
        storedProgress = state;
    }

    /// @notice Reverts unless `leaf` is in the stored log of `logSize` entries. Its outcome may still be a rejection.
    /// @dev Once the key of `checkpoint` is retired, a later key must confirm the log with `advanceCheckpoint`.
    /// Otherwise the handoffs of a recovered chain would keep its lost entries valid.
    function verifyReceiptAt(bytes calldata leaf, bytes32[] calldata proof, uint64 logSize) public view {
        uint64 currentEpoch = loadProgress().currentEpoch;
        bytes32 logRoot = logRoots[logSize];
        if (logRoot == 0) revert UnknownLogSize(logSize);
        if (checkpoint.epoch < currentEpoch) revert RetiredKey(checkpoint.epoch, currentEpoch);
        Log.verifyInclusion(leaf, proof, logSize, logRoot);
    }

    /// @notice Like `verifyReceiptAt`, and also reverts unless `leaf` is a transfer that moved its amount.
    /// @dev A receipt verifies any number of times. The caller must record each transaction body it uses.
    function verifyTransferAt(bytes calldata leaf, bytes32[] calldata proof, uint64 logSize)
        external
        view
        returns (Transfer memory)
    {
        verifyReceiptAt(leaf, proof, logSize);
        return Log.parseTransfer(leaf);
    }

    /// @notice Like `verifyReceiptAt`, with the log of `signed`: see `verifyCheckpoint`.
    function verifyReceipt(bytes calldata leaf, bytes32[] calldata proof, SignedCheckpoint calldata signed) public {
        (uint64 logSize, bytes32 logRoot) = verifyCheckpoint(signed);
        Log.verifyInclusion(leaf, proof, logSize, logRoot);
    }

    /// @notice Like `verifyTransferAt`, with the log of `signed`: see `verifyCheckpoint`.
    function verifyTransfer(bytes calldata leaf, bytes32[] calldata proof, SignedCheckpoint calldata signed)
        external
        returns (Transfer memory)
    {
        verifyReceipt(leaf, proof, signed);
        return Log.parseTransfer(leaf);
    }

    /// @notice `advanceCheckpoint` with an empty proof, so the log of `signed` must be stored or the first.
    function verifyCheckpoint(SignedCheckpoint calldata signed) public returns (uint64 logSize, bytes32 logRoot) {
        bytes32[] calldata emptyProof;
        assembly ("memory-safe") {
            emptyProof.offset := 0
            emptyProof.length := 0
        }
        return advanceCheckpoint(signed, emptyProof);
    }

    /// @notice Verifies a checkpoint and stores its root. The first one under the next key retires the current key.
    /// @param consistencyProof The proof between the log sizes of `signed` and `checkpoint`. It is ignored if
    /// either log is empty, or if the root of `signed` is already stored.
    function advanceCheckpoint(SignedCheckpoint calldata signed, bytes32[] calldata consistencyProof)
        public
        returns (uint64 logSize, bytes32 logRoot)
    {
        bytes calldata message = signed.message;
        checkCheckpointFormat(message);
        Progress memory state = loadProgress();
        checkChain(message.readBytes32(21));
        uint64 epoch = message.readUint64(53);
        if (epoch < state.currentEpoch) revert RetiredKey(epoch, state.currentEpoch);
        if (epoch > state.latestEpoch) revert UnknownKey(epoch, state.latestEpoch);
        (logSize, logRoot) = (message.readUint64(101), message.readBytes32(109));
        bytes32 messageHash = keccak256(message);
        if (messageHash == checkpoint.messageHash) return (logSize, logRoot);

        bytes memory signingKey = ThresholdSignature.compressGroupKey(signed.points);
        if (commitments[epoch] != commitToEpoch(signed.statementHash, signingKey)) revert WrongSigner(epoch);
        ThresholdSignature.verifySignature(CHAIN_ID, epoch, message, signed.points);
        uint64 timestampMs = message.readUint64(173);
        checkTimestamp(timestampMs);
        recordCheckpoint(Checkpoint(epoch, message.readUint64(61), logSize, logRoot, messageHash), consistencyProof);
        state.currentEpoch = epoch;
        if (timestampMs > state.trustedAtMs) state.trustedAtMs = timestampMs;
        storedProgress = state;
    }

    /// @notice Halts the contract for good if one key has signed two statements for one epoch.
    /// @param statements Empty, unless the key is retired: see `checkSigner`.
    function reportConflictingHandoffs(
        SignedHandoff calldata first,
        SignedHandoff calldata second,
        bytes[] calldata statements
    ) external {
        uint64 firstEpoch = verifyReportedHandoff(first, statements);
        uint64 secondEpoch = verifyReportedHandoff(second, statements);
        if (firstEpoch != secondEpoch || keccak256(first.message) == keccak256(second.message)) revert NoConflict();
        haltContract(first.message, second.message);
    }

    /// @notice Halts the contract for good if no chain can contain both checkpoints.
    /// @param statements Empty, unless a key is retired: see `checkSigner`.
    function reportConflictingCheckpoints(
        SignedCheckpoint calldata first,
        SignedCheckpoint calldata second,
        bytes[] calldata statements
    ) external {
        if (!areInConflict(verifyReportedCheckpoint(first, statements), verifyReportedCheckpoint(second, statements))) {
            revert NoConflict();
        }
        haltContract(first.message, second.message);
    }

    /// @notice Like `reportConflictingCheckpoints`, and also halts if neither log extends the other.
    /// @param first An empty `message` selects the stored `checkpoint`, whose signature may be lost.
    /// @param proof The consistency proof between the two log sizes, unless the checkpoints conflict without it.
    function reportConflictingLogs(
        SignedCheckpoint calldata first,
        SignedCheckpoint calldata second,
        bytes32[] calldata proof,
        bytes[] calldata statements
    ) external {
        Checkpoint memory reported = verifyReportedCheckpoint(second, statements);
        Checkpoint memory known = first.message.length == 0 ? checkpoint : verifyReportedCheckpoint(first, statements);
        if (known.messageHash == 0 || !(areInConflict(known, reported) || haveDivergentLogs(known, reported, proof))) {
            revert NoConflict();
        }
        haltContract(first.message, second.message);
    }

    function haltContract(bytes calldata firstMessage, bytes calldata secondMessage) private {
        storedProgress.isHalted = true;
        delete checkpoint;
        emit ConflictReported(sha256(firstMessage), sha256(secondMessage));
    }

    /// @dev Checks everything but the signature, which it adds to `batch`.
    function appendHandoff(Progress memory state, ThresholdSignature.Batch memory batch, SignedHandoff calldata handoff)
        private
    {
        bytes calldata message = handoff.message;
        uint64 epoch = readStatementEpoch(message);
        if (epoch < state.currentEpoch) return;
        bytes32 statementHash = sha256(message);
        bytes32 commitment = commitToEpoch(statementHash, message[92:188]);
        if (epoch <= state.latestEpoch) {
            if (commitments[epoch] != commitment) revert ConflictingHandoff(epoch);
            return;
        }
        if (epoch != state.latestEpoch + 1) revert EpochGap(state.latestEpoch + 1, epoch);
        bytes memory signingKey = ThresholdSignature.compressGroupKey(handoff.points);
        if (commitments[state.latestEpoch] != commitToEpoch(message.readBytes32(268), signingKey)) {
            revert WrongPredecessor(epoch);
        }
        ThresholdSignature.addSignature(batch, CHAIN_ID, state.latestEpoch, message, handoff.points);
        commitments[epoch] = commitment;
        (state.currentEpoch, state.latestEpoch) = (state.latestEpoch, epoch);
        uint64 timestampMs = message.readUint64(260);
        if (timestampMs > state.trustedAtMs) state.trustedAtMs = timestampMs;
        emit HandoffVerified(epoch, statementHash);
    }

    /// @dev Without a conflict, the higher of two checkpoints has a log at least as long.
    function recordCheckpoint(Checkpoint memory verified, bytes32[] calldata consistencyProof) private {
        Checkpoint memory known = checkpoint;
        if (known.messageHash != 0 && areInConflict(known, verified)) revert ConflictingCheckpoint();
        bytes32 storedRoot = logRoots[verified.logSize];
        if (storedRoot == 0) {
            if (haveDivergentLogs(known, verified, consistencyProof)) revert ConflictingLog();
            logRoots[verified.logSize] = verified.logRoot;
            emit LogRootStored(verified.logSize, verified.logRoot);
        } else if (storedRoot != verified.logRoot) {
            revert ConflictingLog();
        }
        if (verified.height >= known.height) checkpoint = verified;
    }

    function verifyReportedHandoff(SignedHandoff calldata handoff, bytes[] calldata statements)
        private
        view
        returns (uint64 epoch)
    {
        epoch = readStatementEpoch(handoff.message);
        if (epoch == 0) revert Malformed();
        checkSigner(epoch - 1, handoff.message.readBytes32(268), handoff.points, statements);
        ThresholdSignature.verifySignature(CHAIN_ID, epoch - 1, handoff.message, handoff.points);
    }

    function verifyReportedCheckpoint(SignedCheckpoint calldata signed, bytes[] calldata statements)
        private
        view
        returns (Checkpoint memory)
    {
        bytes calldata message = signed.message;
        checkCheckpointFormat(message);
        checkChain(message.readBytes32(21));
        uint64 epoch = message.readUint64(53);
        checkSigner(epoch, signed.statementHash, signed.points, statements);
        ThresholdSignature.verifySignature(CHAIN_ID, epoch, message, signed.points);
        return Checkpoint(
            epoch, message.readUint64(61), message.readUint64(101), message.readBytes32(109), keccak256(message)
        );
    }

    /// @dev Reverts unless the key in `points` is that of `epoch` and may report a conflict. A retired
    /// key may, because a forger can retire a stolen key with two handoffs. It may only for one trusting
    /// period from its statement, because its holders have nothing at stake later.
    function checkSigner(uint64 epoch, bytes32 statementHash, bytes calldata points, bytes[] calldata statements)
        private
        view
    {
        Progress memory state = loadProgress();
        if (epoch > state.latestEpoch) revert UnknownKey(epoch, state.latestEpoch);
        if (epoch < ANCHOR_EPOCH) revert RetiredKey(epoch, state.currentEpoch);
        if (epoch < state.currentEpoch) {
            uint256 trustedAtMs = epoch == ANCHOR_EPOCH
                ? ANCHOR_TRUSTED_AT_MS
                : findAcceptedStatement(state, epoch, statements).readUint64(260);
            if (block.timestamp * 1000 >= trustedAtMs + TRUSTING_PERIOD_MS) revert RetiredKey(epoch, state.currentEpoch);
        }
        if (commitments[epoch] != commitToEpoch(statementHash, ThresholdSignature.compressGroupKey(points))) {
            revert WrongSigner(epoch);
        }
    }

    /// @dev Returns the statement of `epoch` among `statements`, and ignores those of other epochs.
    function findAcceptedStatement(Progress memory state, uint64 epoch, bytes[] calldata statements)
        private
        view
        returns (bytes calldata)
    {
        for (uint256 index = 0; index < statements.length; ++index) {
            bytes calldata statement = statements[index];
            if (readStatementEpoch(statement) != epoch) continue;
            if (commitments[epoch] != commitToEpoch(sha256(statement), statement[92:188])) revert WrongPredecessor(epoch);
            return statement;
        }
        revert RetiredKey(epoch, state.currentEpoch);
    }

    /// @dev Reverts once the contract has halted or trust has expired.
    function loadProgress() private view returns (Progress memory state) {
        state = storedProgress;
        if (state.isHalted) revert Halted();
        uint256 expiryMs = uint256(state.trustedAtMs) + TRUSTING_PERIOD_MS;
        if (block.timestamp * 1000 >= expiryMs) revert TrustExpired(expiryMs);
    }

    function checkTimestamp(uint64 timestampMs) private view {
        if (timestampMs > block.timestamp * 1000 + MAX_CLOCK_DRIFT_MS) revert FutureTimestamp(timestampMs);
    }

    function checkChain(bytes32 chainId) private view {
        if (chainId != CHAIN_ID) revert WrongChain(CHAIN_ID, chainId);
    }

    /// @dev Also checks the format and the chain of `message`.
    function readStatementEpoch(bytes calldata message) private view returns (uint64) {
        if (message.length != 300 || bytes20(message) != "handoff/statement/v1") revert Malformed();
        checkChain(message.readBytes32(20));
        return message.readUint64(52);
    }

    function checkCheckpointFormat(bytes calldata message) private pure {
        if (message.length != 181 || bytes21(message) != "handoff/checkpoint/v1") revert Malformed();
    }

    function areInConflict(Checkpoint memory first, Checkpoint memory second) private pure returns (bool) {
        if (first.height == second.height) return first.messageHash != second.messageHash;
        (Checkpoint memory low, Checkpoint memory high) = first.height < second.height ? (first, second) : (second, first);
        return low.epoch > high.epoch || low.logSize > high.logSize
            || (low.logSize == high.logSize && low.logRoot != high.logRoot);
    }

    function haveDivergentLogs(Checkpoint memory first, Checkpoint memory second, bytes32[] calldata proof)
        private
        pure
        returns (bool)
    {
        (Checkpoint memory shorter, Checkpoint memory longer) =
            first.logSize < second.logSize ? (first, second) : (second, first);
        if (shorter.logSize == 0 || shorter.logSize == longer.logSize) return false;
        return Log.computePrefixRoot(shorter.logSize, longer.logSize, longer.logRoot, proof) != shorter.logRoot;
    }

    /// @dev One slot stands for both values. A handoff carries the first as its `previous_hash`.
    function commitToEpoch(bytes32 statementHash, bytes memory groupKey) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(statementHash, groupKey));
    }
}
