//! The encoding of stored values, which is independent of the node protocol.
//!
//! A struct is its fields in the order of its `define_struct_layout!`, and an enum is a tag followed by the variant's
//! fields. Integers, strings, sequences and options are encoded as by `postcard`. Both macros name every field and
//! variant, so a change to a type does not compile until its stored form has been decided.

use bytes::Bytes;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

pub trait Layout: Sized {
    fn write(&self, output: &mut Vec<u8>);

    /// Advances `input` past the value. Returns `None` if it does not start with one.
    fn read(input: &mut &[u8]) -> Option<Self>;
}

/// The fields after `;` are not stored, and are read as their defaults.
macro_rules! define_struct_layout {
    ($type:ty { $($field:tt),* $(; $($unstored:ident),*)? }) => {
        impl $crate::rows::Layout for $type {
            fn write(&self, output: &mut Vec<u8>) {
                $($crate::rows::Layout::write(&self.$field, output);)*
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: $crate::rows::Layout::read(input)?,)* $($($unstored: Default::default(),)*)? })
            }
        }
    };
}

/// A tag is never changed or reused. `else` lists the patterns of the variants that are never stored.
macro_rules! define_enum_layout {
    ($type:ty {
        $($tag:literal => $variant:ident $(($($item:ident),*))? $({ $($field:ident),* })?),*
        $(, else $unstored:pat)? $(,)?
    }) => {
        impl $crate::rows::Layout for $type {
            fn write(&self, output: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => {
                        output.push($tag);
                        $($($crate::rows::Layout::write($item, output);)*)?
                        $($($crate::rows::Layout::write($field, output);)*)?
                    })*
                    $($unstored => unreachable!("{self:?} has no stored form"),)?
                }
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                match <u8 as $crate::rows::Layout>::read(input)? {
                    $($tag => {
                        $($(let $item = $crate::rows::Layout::read(input)?;)*)?
                        $($(let $field = $crate::rows::Layout::read(input)?;)*)?
                        Some(Self::$variant $(($($item),*))? $({ $($field),* })?)
                    })*
                    _ => None,
                }
            }
        }
    };
}

pub(crate) use {define_enum_layout, define_struct_layout};

macro_rules! define_postcard_layouts {
    ($($type:ty),*) => {$(
        impl Layout for $type {
            fn write(&self, output: &mut Vec<u8>) {
                *output = postcard::to_extend(self, std::mem::take(output)).expect("a vector accepts every value");
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                let (value, remainder) = postcard::take_from_bytes(input).ok()?;
                *input = remainder;
                Some(value)
            }
        }
    )*};
}

define_postcard_layouts!(bool, u8, u16, u32, u64, i32, [u8; 32], String, Arc<str>, Bytes, Range<u64>);

macro_rules! define_sequence_layouts {
    ($($type:ty),*) => {$(
        impl<T: Layout> Layout for $type {
            fn write(&self, output: &mut Vec<u8>) {
                (self.len() as u64).write(output);
                self.iter().for_each(|item| item.write(output));
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                (0..u64::read(input)?).map(|_| T::read(input)).collect()
            }
        }
    )*};
}

define_sequence_layouts!(Vec<T>, VecDeque<T>, SmallVec<[T; 3]>);

impl<K: Layout + Ord, V: Layout> Layout for BTreeMap<K, V> {
    fn write(&self, output: &mut Vec<u8>) {
        (self.len() as u64).write(output);
        for (key, value) in self {
            key.write(output);
            value.write(output);
        }
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        Vec::<(K, V)>::read(input).map(Self::from_iter)
    }
}

impl<A: Layout, B: Layout> Layout for (A, B) {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.write(output);
        self.1.write(output);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        Some((A::read(input)?, B::read(input)?))
    }
}

impl<T: Layout> Layout for Option<T> {
    fn write(&self, output: &mut Vec<u8>) {
        self.is_some().write(output);
        self.iter().for_each(|value| value.write(output));
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        if bool::read(input)? { T::read(input).map(Some) } else { Some(None) }
    }
}

impl<T: Layout, E: Layout> Layout for Result<T, E> {
    fn write(&self, output: &mut Vec<u8>) {
        self.is_err().write(output);
        match self {
            Ok(value) => value.write(output),
            Err(error) => error.write(output),
        }
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        if bool::read(input)? { E::read(input).map(Err) } else { T::read(input).map(Ok) }
    }
}

macro_rules! define_pointer_layouts {
    ($($pointer:ident),*) => {$(
        impl<T: Layout> Layout for $pointer<T> {
            fn write(&self, output: &mut Vec<u8>) {
                T::write(self, output);
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                T::read(input).map(Self::new)
            }
        }
    )*};
}

define_pointer_layouts!(Arc, Box);
