// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Encoding} from "./Encoding.sol";

/// The entry is not at its position in the log of the checkpoint.
error InvalidInclusionProof();
/// The consistency proof does not lead to the root of the longer log.
error InvalidConsistencyProof();
/// The entry is a stake change, or a transfer that was rejected and moved nothing.
error NotTransferred();

/// A transfer that moved `amount`. A recovery with a loss can assign its `position` again.
struct Transfer {
    uint64 position;
    uint64 epoch;
    uint64 timestampMs;
    bytes32 sender;
    bytes32 recipient;
    uint128 amount;
    bytes referenceText;
}

/// @notice Log entries and their inclusion and consistency proofs in the Merkle tree of RFC 6962.
library Log {
    using Encoding for bytes;

    uint256 private constant ACTION_OFFSET = 72;
    uint256 private constant REFERENCE_OFFSET = 125;
    uint256 private constant SIGNATURE_BYTES = 64;
    /// The outcome `account_created` has this tag and a fee of 16 bytes. `transferred` is the byte 0.
    bytes1 private constant ACCOUNT_CREATED_TAG = 0x06;
    uint256 private constant ACCOUNT_CREATED_BYTES = 17;

    /// @notice Reverts unless `leaf` is in the log at its own position.
    function verifyInclusion(bytes calldata leaf, bytes32[] calldata proof, uint64 logSize, bytes32 logRoot)
        internal
        pure
    {
        if (leaf.length < 8) revert InvalidInclusionProof();
        uint256 index = leaf.readUint64(0);
        if (index >= logSize) revert InvalidInclusionProof();
        (bool hasValidLength, bytes32 root) =
            foldProof(sha256(bytes.concat(hex"00", leaf)), index, logSize - 1, proof, false);
        if (!hasValidLength || root != logRoot) revert InvalidInclusionProof();
    }

    /// @notice Returns the root of the first `oldSize` entries of the log whose root is `newRoot`.
    /// @dev It requires `0 < oldSize <= newSize`, and reverts unless the consistency proof is valid.
    function computePrefixRoot(uint64 oldSize, uint64 newSize, bytes32 newRoot, bytes32[] calldata proof)
        internal
        pure
        returns (bytes32)
    {
        if (proof.length == 0) revert InvalidConsistencyProof();
        uint64 subtreeSize = oldSize & ~(oldSize - 1);
        (uint256 index, uint256 lastIndex) = ((oldSize - 1) / subtreeSize, (newSize - 1) / subtreeSize);
        (bool hasValidLength, bytes32 root) = foldProof(proof[0], index, lastIndex, proof[1:], false);
        if (!hasValidLength || root != newRoot) revert InvalidConsistencyProof();
        (, root) = foldProof(proof[0], index, lastIndex, proof[1:], true);
        return root;
    }

    /// @dev Hashes `node` at `index` with its siblings. With `isPrefixOnly`, it omits the right siblings,
    /// so `root` covers only the nodes up to and including `index`.
    function foldProof(bytes32 node, uint256 index, uint256 lastIndex, bytes32[] calldata proof, bool isPrefixOnly)
        private
        pure
        returns (bool hasValidLength, bytes32 root)
    {
        uint256 usedCount = 0;
        for (; lastIndex > 0; (index, lastIndex) = (index >> 1, lastIndex >> 1)) {
            bool isRightChild = index & 1 == 1;
            if (!isRightChild && index == lastIndex) continue;
            if (usedCount == proof.length) return (false, node);
            bytes32 sibling = proof[usedCount];
            ++usedCount;
            if (isRightChild) node = sha256(bytes.concat(hex"01", sibling, node));
            else if (!isPrefixOnly) node = sha256(bytes.concat(hex"01", node, sibling));
        }
        return (usedCount == proof.length, node);
    }

    /// @notice Parses a verified `leaf`, and reverts unless it is a successful transfer.
    function parseTransfer(bytes calldata leaf) internal pure returns (Transfer memory) {
        if (leaf.length < REFERENCE_OFFSET || leaf[ACTION_OFFSET] != 0) revert NotTransferred();
        uint256 referenceEnd = REFERENCE_OFFSET + uint32(leaf.readUint64(REFERENCE_OFFSET - 4));
        uint256 outcomeOffset = referenceEnd + SIGNATURE_BYTES;
        bool isSuccess = leaf.length == outcomeOffset + 1
            ? leaf[outcomeOffset] == 0
            : leaf.length == outcomeOffset + ACCOUNT_CREATED_BYTES && leaf[outcomeOffset] == ACCOUNT_CREATED_TAG;
        if (!isSuccess) revert NotTransferred();
        return Transfer({
            position: leaf.readUint64(0),
            epoch: leaf.readUint64(8),
            timestampMs: leaf.readUint64(16),
            sender: leaf.readBytes32(24),
            recipient: leaf.readBytes32(73),
            amount: (uint128(leaf.readUint64(113)) << 64) | leaf.readUint64(105),
            referenceText: leaf[REFERENCE_OFFSET:referenceEnd]
        });
    }
}
