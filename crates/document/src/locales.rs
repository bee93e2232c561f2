//! The locales that a new collation may name.

/// MongoDB's locales, without those for which `icu_collator` has no data and would silently use the root order.
const SUPPORTED_LOCALES: &str = "af am ar as az be bg bn bs bs_Cyrl ca chr cs cy da de de_AT dsb el en en_US \
    en_US_POSIX eo es et fa fa_AF fi fil fo fr fr_CA ga gl gu ha he hi hr hsb hu hy id ig is it ja ka kk km kn ko kok \
    ky lb lo lt lv mk ml mn mr ms mt my nb ne nl nn om or pa pl ps pt ro ru si sk sl sq sr sr_Latn sv sw ta te th to \
    tr ug uk ur vi yo zh zh_Hant zu dz ee wae \
    ar@collation=compat bn@collation=traditional de@collation=phonebook de@collation=eor de_AT@collation=phonebook \
    es@collation=traditional fi@collation=traditional ja@collation=unihan kn@collation=traditional \
    ko@collation=unihan vi@collation=traditional zh@collation=stroke zh@collation=unihan \
    zh@collation=zhuyin";

pub(crate) fn is_supported_locale(name: &str) -> bool {
    SUPPORTED_LOCALES.split(' ').any(|locale| locale == name)
}
