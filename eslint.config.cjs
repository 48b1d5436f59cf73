// For the console. `cargo xtask lint` installs ESLint and runs it.
module.exports = [
  require("@eslint/js").configs.recommended,
  { languageOptions: { globals: require("globals").browser }, rules: { eqeqeq: "error", "prefer-const": ["error", { destructuring: "all" }] } },
];
