import eslint from "@eslint/js";
import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

export default defineConfig(
  { ignores: ["**/dist/", "target/"] },
  {
    files: ["crates/**/*.js", "known_bugs/**/*.mjs"],
    extends: [eslint.configs.recommended],
    // The type checker knows the globals of the browser and of Node.js.
    rules: { "no-undef": "off" },
  },
  {
    files: ["clients/**/*.ts", "contracts/**/*.ts", "deploy/**/*.ts"],
    extends: [eslint.configs.recommended, typescript.configs.strictTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
      "@typescript-eslint/no-floating-promises": [
        "error",
        { allowForKnownSafeCalls: [{ from: "package", name: "test", package: "node:test" }] },
      ],
    },
  },
);
