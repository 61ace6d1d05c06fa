"""Expected: After `accept_ownership`, the old owner key cannot change the validator's profile.

Actual: A replaced owner key can still set the name and contact that the status page shows beside its former
validator.

The status page joins `/v1/epochs/{epoch}` and `/v1/validators/profiles` by account, as this script does. --control
sends nothing with the old key.
"""

from harness.governance import Network, Owner, run_test

FALSE_CONTACT = "thief@example.invalid"


def test_former_owner(is_control: bool) -> str | None:
    with Network() as network:
        nodes = network.create_nodes(4)
        node, old_owner, new_owner = nodes[0], nodes[3].owner, Owner()
        network.create_genesis(dict.fromkeys(nodes, 1000), {old_owner.account: 1}, {"transaction_fee": "1"})
        network.start_nodes(nodes)
        node.commit_action(old_owner, "set_owner", owner=new_owner.account)
        node.commit_action(new_owner, "accept_ownership", account=old_owner.account)
        node.commit_action(new_owner, "set_metadata", name="North", contact="ops@example.invalid")
        result = (
            {} if is_control else node.submit_action(old_owner, "set_metadata", name="North", contact=FALSE_CONTACT)
        )
        profiles = {profile["account"]: profile for profile in node.get_json("/v1/validators/profiles")["profiles"]}
        [member] = [
            member for member in node.get_json("/v1/epochs/0")["validators"] if member["address"] == nodes[3].address
        ]
        if profiles.get(member["account"], {}).get("contact") == FALSE_CONTACT:
            return (
                f"set_metadata of the replaced owner key, which has no balance, gave {result.get('outcome')!r}, "
                f"and the profile of the current member's account has the contact {FALSE_CONTACT}"
            )
    return None


run_test(test_former_owner)
