import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: [".venv", "dist", "target"] },
  js.configs.recommended,
  { languageOptions: { globals: globals.node }, rules: { eqeqeq: "error", "prefer-const": "error" } },
  { rules: { "no-unused-vars": ["error", { varsIgnorePattern: "^_$" }] } },
];
