// Signs the user in, and then starts the application.
import { AuthenticationError, getErrorMessage, getToken, sendRequest, setToken } from "./api.js";
import { Application } from "./application.js";
import { findElement, setText } from "./dom.js";

const signInForm = findElement("#sign-in", HTMLFormElement);
const tokenInput = findElement("#token", HTMLInputElement);
const applicationFrame = findElement("#application", HTMLElement);

/** @param {string} errorMessage */
function showSignInForm(errorMessage) {
  setText("#sign-in-error", errorMessage);
  signInForm.hidden = false;
  tokenInput.focus();
}

/** @param {Session} session */
async function runApplication(session) {
  if (!applicationFrame.hidden) return;
  signInForm.hidden = true;
  applicationFrame.hidden = false;
  await new Application(session).runUntilUnauthorized();
  location.reload(); // Discards the cluster's data, and signIn() then reports the refusal.
}

function signIn() {
  sendRequest("GET", "/v1/session").then(runApplication, (error) => {
    if (error instanceof AuthenticationError) setToken("");
    showSignInForm(getErrorMessage(error));
  });
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim());
  signInForm.reset();
  signIn();
});

findElement("#sign-out", HTMLButtonElement).addEventListener("click", () => {
  setToken("");
  location.reload();
});

if (getToken()) {
  signIn();
} else {
  showSignInForm("");
}
