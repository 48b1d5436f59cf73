//! A deserializer that has no input, and makes up whatever it is asked for.

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Visitor};

/// Gives each number a value of its own, each option a value and each collection one item.
pub struct Inventor {
    /// Which variant to take of each enum, in the order in which they come up. Then the first.
    choices: Vec<usize>,
    /// The type and the variants of each enum that has come up.
    pub enums: Vec<(&'static str, &'static [&'static str])>,
    /// The fields and the types of what was made up.
    pub description: String,
    count: u8,
}

/// A type's name without the paths of modules.
pub fn short_name(name: &str) -> String {
    let parts = name.split_inclusive(['<', '(', '[', ' ']);
    parts.filter_map(|part| part.rsplit("::").next()).collect()
}

impl Inventor {
    pub fn new(choices: Vec<usize>) -> Self {
        Self { choices, enums: Vec::new(), description: String::new(), count: 0 }
    }

    pub fn choice(&self, depth: usize) -> usize {
        self.choices.get(depth).copied().unwrap_or(0)
    }

    /// From 129 to 255, where a byte and a varint are encoded differently.
    fn number(&mut self, kind: &str) -> u8 {
        self.description += kind;
        self.count = self.count % 127 + 1;
        128 + self.count
    }

    /// `names` is empty unless they are the fields of a struct.
    fn items<V: Visitor<'static>>(
        &mut self,
        count: usize,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.description += "(";
        let value = visitor.visit_seq(Items { inventor: self, names, count, done: 0 });
        self.description += ")";
        value
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number(stringify!($type)).into())
        }
    )*};
}

macro_rules! constants {
    ($($method:ident $visit:ident($($value:expr)?) $kind:literal,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.description += $kind;
            visitor.$visit($($value)?)
        }
    )*};
}

impl de::Deserializer<'static> for &mut Inventor {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8,
        deserialize_u16 visit_u16 u16,
        deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64,
        deserialize_u128 visit_u128 u128,
        deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64,
    }

    constants! {
        deserialize_bool visit_bool(true) "bool",
        deserialize_str visit_borrowed_str("text") "str",
        deserialize_string visit_borrowed_str("text") "str",
        deserialize_bytes visit_borrowed_bytes(b"bytes") "bytes",
        deserialize_byte_buf visit_borrowed_bytes(b"bytes") "bytes",
        deserialize_unit visit_unit() "()",
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    serde::forward_to_deserialize_any! { <V: Visitor<'static>> i8 i16 f32 f64 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("no value can be made up after {}", self.description)))
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.description += "?";
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.description += "*";
        self.items(1, &[], visitor)
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.description += "*(";
        let value = visitor.visit_map(Items { inventor: self, names: &[], count: 2, done: 0 });
        self.description += ")";
        value
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.items(count, &[], visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.items(count, &[], visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.items(fields.len(), fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.description += variants[self.choice(self.enums.len())];
        self.enums.push((std::any::type_name::<V::Value>(), variants));
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl de::EnumAccess<'static> for &mut Inventor {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index = self.choice(self.enums.len() - 1) as u32;
        Ok((seed.deserialize(U32Deserializer::new(index))?, self))
    }
}

impl de::VariantAccess<'static> for &mut Inventor {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        self.description += ".";
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.items(count, &[], visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.items(fields.len(), fields, visitor)
    }
}

struct Items<'a> {
    inventor: &'a mut Inventor,
    names: &'static [&'static str],
    count: usize,
    done: usize,
}

impl de::SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        if self.done == self.count {
            return Ok(None);
        }
        let description = &mut self.inventor.description;
        description.extend((self.done > 0).then_some(" "));
        description.extend(self.names.get(self.done).map(|name| format!("{name}:")));
        self.done += 1;
        seed.deserialize(&mut *self.inventor).map(Some)
    }
}

impl de::MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("each key has a value"))
    }
}
