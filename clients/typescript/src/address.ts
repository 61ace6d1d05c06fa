/** The check of a peer address before it is signed. It is stricter than the ledger's rule. */

const MAX_ADDRESS_BYTES = 259;
const LABEL_PATTERN = /^\w(?:[\w-]{0,61}\w)?$/;
const OCTET_PATTERN = /^(?:0|[1-9]\d{0,2})$/;

function isDialableHost(host: string): boolean {
  if (host.startsWith("[")) {
    const url = `http://${host}`;
    return URL.canParse(url) && !/^\[(?:::\]|ff..:)/.test(new URL(url).hostname);
  }
  const labels = host.replace(/\.$/, "").split(".");
  // A resolver reads a name that ends in a number as an IPv4 address.
  if (!/^(?:\d+|0x[\da-f]*)$/i.test(labels.at(-1) ?? "")) {
    return labels.every((label) => LABEL_PATTERN.test(label));
  }
  const octets = host.split(".");
  const isIpv4 =
    octets.length === 4 && octets.every((octet) => OCTET_PATTERN.test(octet) && +octet < 256);
  return isIpv4 && host !== "0.0.0.0" && !/^(?:22[4-9]|23\d)\./.test(host);
}

/** Returns whether `address` is a DNS name or a unicast IP address, and a port. */
export function isDialableAddress(address: string): boolean {
  const [, host = "", port = "0"] = /^(\[[\da-f:.]+\]|[\w.-]+):(\d+)$/i.exec(address) ?? [];
  return (
    address.length <= MAX_ADDRESS_BYTES && +port >= 1 && +port <= 0xffff && isDialableHost(host)
  );
}
