// The token lives only as long as the console's tabs. A new tab asks the others for it, so that nothing stays on the disk.

const TOKEN = "ringwatch-token";
const tabs = new BroadcastChannel("ringwatch");

export const token = () => sessionStorage.getItem(TOKEN);

/** @param {string | null} value */
export function setToken(value) {
  if (value === null) sessionStorage.removeItem(TOKEN);
  else sessionStorage.setItem(TOKEN, value);
}

/** Ends the sign-in of every tab that has this one's token. */
export function signOutEverywhere() {
  tabs.postMessage({ ended: token() });
  setToken(null);
}

/** @param {() => void} onChange called when another tab has given this one a token, or has signed it out */
export function shareToken(onChange) {
  let isAsking = token() === null;
  tabs.onmessage = ({ data }) => {
    if (data.wanted && token() !== null) {
      tabs.postMessage({ offered: token() });
    } else if (data.offered && isAsking) {
      isAsking = false;
      setToken(token() ?? data.offered);
      onChange();
    } else if (data.ended && data.ended === token()) {
      setToken(null);
      onChange();
    }
  };
  if (isAsking) tabs.postMessage({ wanted: true });
}
